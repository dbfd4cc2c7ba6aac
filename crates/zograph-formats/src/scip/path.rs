//! Normalizes the project root and the document paths of an index.
//!
//! `scip.proto` requires canonical relative paths, but indexers also write `./a`, `src\a` and
//! absolute paths. All spellings of a path must give one `File` key.

use percent_encoding::percent_decode_str;

/// The directory that the paths of an index are relative to.
#[derive(PartialEq, Eq)]
pub(super) struct ProjectRoot {
    components: Vec<String>,
    /// Whether the root is an absolute POSIX path. Only below one can a file name contain `\`.
    is_posix: bool,
}

impl ProjectRoot {
    /// Parses `Metadata.project_root`, a percent-encoded path with an optional `file:` scheme.
    pub(super) fn parse(uri: &str) -> Self {
        let path = percent_decode_str(strip_file_scheme(uri).unwrap_or(uri)).decode_utf8_lossy();
        let is_posix = path.strip_prefix('/').is_some_and(|path| !has_drive_prefix(path));
        Self { components: split_components(&path, is_posix), is_posix }
    }

    /// Returns a path that is the same for all spellings of the root.
    pub(super) fn format_path(&self) -> String {
        format!("{}{}", if self.is_posix { "/" } else { "" }, self.components.join("/"))
    }

    /// Returns the name of the directory, unless the root lacks it or it is not UTF-8.
    pub(super) fn get_directory_name(&self) -> Option<&str> {
        self.components.last().map(String::as_str).filter(|&name| {
            name != ".." && !has_drive_prefix(name) && !name.contains(char::REPLACEMENT_CHARACTER)
        })
    }

    /// Returns the shortest relative path from the root to the document `path`. It starts with `..`
    /// for a file outside the root, such as one of a referenced TypeScript project.
    pub(super) fn normalize_path(&self, path: &str) -> Result<String, &'static str> {
        let is_absolute = path.starts_with('/')
            || !self.is_posix && (path.starts_with('\\') || has_drive_prefix(path));
        let components = if strip_file_scheme(path).is_some() {
            self.strip_root(&Self::parse(path).components)?
        } else if is_absolute {
            self.strip_root(&split_components(path, self.is_posix))?
        } else {
            self.remove_redundant_parents(split_components(path, self.is_posix))
        };
        match components.last() {
            Some(name) if name != ".." => Ok(components.join("/")),
            _ => Err("names a directory instead of a file"),
        }
    }

    fn strip_root(&self, components: &[String]) -> Result<Vec<String>, &'static str> {
        let is_root_known = self.is_posix || !self.components.is_empty();
        match components.strip_prefix(&self.components[..]) {
            Some(remainder) if is_root_known => Ok(remainder.to_vec()),
            _ => Err("is absolute and outside the project root"),
        }
    }

    /// Removes the leading `..` components that later ones cancel: below `/shop`, `../shop/a` is `a`.
    fn remove_redundant_parents(&self, mut components: Vec<String>) -> Vec<String> {
        let parent_count = components.iter().take_while(|name| *name == "..").count();
        if let Some(depth) = self.components.len().checked_sub(parent_count) {
            let pairs = self.components[depth..].iter().zip(&components[parent_count..]);
            let redundant_count = pairs.take_while(|(expected, name)| expected == name).count();
            components.drain(parent_count - redundant_count..parent_count + redundant_count);
        }
        components
    }
}

fn strip_file_scheme(uri: &str) -> Option<&str> {
    let path = uri.strip_prefix("file:").filter(|path| path.starts_with('/'))?;
    let local_path = path.strip_prefix("//localhost").filter(|path| path.starts_with('/'));
    Some(local_path.or(path.strip_prefix("//")).unwrap_or(path))
}

/// Returns whether the first component of `path` is a Windows drive, such as `C:`.
fn has_drive_prefix(path: &str) -> bool {
    matches!(path.as_bytes(), [letter, b':'] | [letter, b':', b'/' | b'\\', ..] if letter.is_ascii_alphabetic())
}

/// Splits `path` and removes its empty, `.` and inner `..` components. A drive becomes upper case.
fn split_components(path: &str, is_posix: bool) -> Vec<String> {
    let separators: &[char] = if is_posix { &['/'] } else { &['/', '\\'] };
    let mut components = Vec::<String>::new();
    for name in path.split(separators) {
        match name {
            "" | "." => {}
            ".." if components.last().is_some_and(|last| last != "..") => _ = components.pop(),
            _ if !is_posix && has_drive_prefix(name) => components.push(name.to_ascii_uppercase()),
            _ => components.push(name.to_owned()),
        }
    }
    components
}
