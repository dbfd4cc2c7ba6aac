//! An emulator with raw and S3 clients.

use std::path::Path;
use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use reqwest::{Method, RequestBuilder};
use zograph_emulator::{DEFAULT_BUCKET, Emulator, EmulatorArguments, Profile};

pub(crate) struct Fixture {
    pub(crate) emulator: Emulator,
    pub(crate) client: reqwest::Client,
}

pub(crate) fn build_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

impl Fixture {
    pub(crate) async fn try_start(
        profile: Profile,
        directory: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let data_directory = directory.map(Path::to_owned);
        let arguments = EmulatorArguments {
            data_directory,
            seed: Some(1),
            ..EmulatorArguments::on_ephemeral_port(profile)
        };
        Ok(Self { emulator: Emulator::start(&arguments).await?, client: build_client() })
    }

    pub(crate) async fn start(profile: Profile, directory: Option<&Path>) -> Self {
        Self::try_start(profile, directory).await.unwrap()
    }

    /// Returns an independent S3 client that signs its requests and never retries.
    pub(crate) fn build_store(&self) -> AmazonS3 {
        AmazonS3Builder::new()
            .with_endpoint(self.emulator.get_endpoint())
            .with_allow_http(true)
            .with_bucket_name(DEFAULT_BUCKET)
            .with_access_key_id("any")
            .with_secret_access_key("any")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .unwrap()
    }

    pub(crate) fn build_request(&self, method: Method, key: &str) -> RequestBuilder {
        self.client
            .request(method, format!("{}/{DEFAULT_BUCKET}/{key}", self.emulator.get_endpoint()))
    }

    pub(crate) fn build_put(&self, key: &str, body: &str) -> RequestBuilder {
        self.build_request(Method::PUT, key).body(body.to_owned())
    }

    pub(crate) fn build_batch_delete(&self, keys: impl Iterator<Item = String>) -> RequestBuilder {
        let objects: String =
            keys.map(|key| format!("<Object><Key>{key}</Key></Object>")).collect();
        self.build_request(Method::POST, "?delete").body(format!("<Delete>{objects}</Delete>"))
    }

    /// Returns the content of `key`, or `None` if it is missing.
    pub(crate) async fn get_text(&self, key: &str) -> Option<String> {
        let response = self.build_request(Method::GET, key).send().await.unwrap();
        match response.status().as_u16() {
            404 => None,
            _ => Some(response.error_for_status().unwrap().text().await.unwrap()),
        }
    }
}

pub(crate) async fn get_status(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

pub(crate) async fn wait_until(mut is_satisfied: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !is_satisfied().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), polling).await.unwrap();
}
