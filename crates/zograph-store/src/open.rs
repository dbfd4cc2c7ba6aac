//! Opening a store from its URL.

/// The settings of [`Store::open`](crate::Store::open).
#[derive(Clone, Debug, Default)]
pub struct StoreOptions {
    /// Allows credentials from the instance metadata service when the environment has none.
    pub instance_credentials: bool,
}

impl crate::Store {
    /// Opens `s3://bucket/prefix` or a directory.
    pub async fn open(url: &str, _: &StoreOptions, _: crate::Runtime) -> crate::Result<Self> {
        Err(crate::StoreError::configuration(format!("no backend supports the store URL {url}")))
    }
}
