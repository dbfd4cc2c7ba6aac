//! The directory backend under real processes that race, pause and die.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use zograph_store::{
    Runtime, Store, StoreError, StoreOptions, SwapOutcome, decode_object, encode_object,
};

const WRITER_VARIABLE: &str = "ZOGRAPH_TEST_WRITER_DIRECTORY";
/// Bounds the life of a writer whose parent was killed, and the wait for a stalled test.
const TIME_LIMIT: Duration = Duration::from_secs(120);

pub(crate) async fn open_store(path: &Path) -> Store {
    Store::open(path.to_str().unwrap(), &StoreOptions::default(), Runtime::system()).await.unwrap()
}

async fn read_history(store: &Store) -> Vec<u64> {
    decode_object("head", &store.get("head").await.unwrap().bytes).unwrap()
}

/// Tries once to append a new ID to the list in `head`, and returns it if the swap was applied.
async fn append_id(store: &Store) -> Option<u64> {
    let head = store.get("head").await.unwrap();
    let mut history: Vec<u64> = decode_object("head", &head.bytes).unwrap();
    let id = store.runtime().generate_u64();
    history.push(id);
    let outcome = store.swap("head", encode_object(&history), Some(&head.etag)).await;
    matches!(outcome, SwapOutcome::Applied(_)).then_some(id)
}

#[tokio::test]
#[ignore = "the child process of acknowledged_swaps_survive_racing_paused_and_killed_processes"]
async fn run_writer_process() {
    let Some(directory) = std::env::var_os(WRITER_VARIABLE) else { return };
    let directory = Path::new(&directory);
    let store = open_store(&directory.join("store")).await;
    let mut acknowledged =
        File::options().append(true).open(directory.join("acknowledged")).unwrap();
    let start = Instant::now();
    while start.elapsed() < TIME_LIMIT {
        if let Some(id) = append_id(&store).await {
            acknowledged.write_all(&id.to_le_bytes()).unwrap();
        }
    }
}

/// Killed on drop.
struct WriterProcess(Child);

impl WriterProcess {
    fn start(directory: &Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "directory::run_writer_process", "--ignored"]);
        Self(command.env(WRITER_VARIABLE, directory).stdout(Stdio::null()).spawn().unwrap())
    }

    fn send_signal(&mut self, signal: &str) {
        assert_eq!(self.0.try_wait().unwrap(), None, "the writer exited by itself");
        let script = format!("kill -{signal} {}", self.0.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    }
}

impl Drop for WriterProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[tokio::test]
async fn acknowledged_swaps_survive_racing_paused_and_killed_processes() {
    let directory = tempfile::tempdir().unwrap();
    let acknowledged_path = directory.path().join("acknowledged");
    File::create(&acknowledged_path).unwrap();
    let store = open_store(&directory.path().join("store")).await;
    store.put_immutable("head", encode_object(&Vec::<u64>::new())).await.unwrap();
    let mut writers: Vec<_> = (0..6).map(|_| WriterProcess::start(directory.path())).collect();
    let mut acknowledged = Vec::new();
    let start = Instant::now();
    for round in 0..40 {
        let expected_length = read_history(&store).await.len() + 20;
        while read_history(&store).await.len() < expected_length {
            assert!(start.elapsed() < TIME_LIMIT, "the writers made no progress");
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        // Wherever the others are paused, this process must still be able to write.
        writers.iter_mut().for_each(|writer| writer.send_signal("STOP"));
        let expected_count = acknowledged.len() + 1;
        while acknowledged.len() < expected_count {
            assert!(start.elapsed() < TIME_LIMIT, "a paused writer blocks the key");
            acknowledged.extend(append_id(&store).await);
        }
        writers.iter_mut().for_each(|writer| writer.send_signal("CONT"));
        writers[round % 6] = WriterProcess::start(directory.path());
    }
    drop(writers);

    let bytes = fs::read(acknowledged_path).unwrap();
    acknowledged.extend(bytes.as_chunks().0.iter().map(|id| u64::from_le_bytes(*id)));
    let history = read_history(&store).await;
    let stored = BTreeSet::from_iter(&history);
    assert_eq!(stored.len(), history.len(), "a swap was applied twice");
    assert_eq!(acknowledged.iter().filter(|id| !stored.contains(id)).count(), 0, "lost swaps");
    // Each of the 46 killed writers can have one swap that it did not report.
    assert!(history.len() <= acknowledged.len() + 46, "a rejected swap was applied");
}

#[tokio::test(start_paused = true)]
async fn a_removed_directory_is_not_an_empty_store() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("store");
    let store = open_store(&root).await;
    fs::rename(&root, directory.path().join("moved")).unwrap();
    assert!(store.get_once("head").await.unwrap_err().is_transient());
    assert!(store.list("").await.unwrap_err().is_transient());
    assert!(matches!(store.swap("head", "first".into(), None).await, SwapOutcome::Unknown(_)));
    assert!(!root.exists());
}

#[tokio::test]
async fn opening_removes_only_old_staged_files() {
    let directory = tempfile::tempdir().unwrap();
    let staging = directory.path().join("@staging");
    fs::create_dir(&staging).unwrap();
    let two_hours_ago = SystemTime::now() - Duration::from_secs(7200);
    let paths = ["00000000000000aa", "00000000000000bb", "foreign"].map(|name| staging.join(name));
    for (path, time) in paths.iter().zip([two_hours_ago, SystemTime::now(), two_hours_ago]) {
        File::create(path).unwrap().set_modified(time).unwrap();
    }
    let store = open_store(directory.path()).await;
    assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    assert!(store.list("").await.unwrap().iter().all(|object| object.key.starts_with("probes/")));
}

#[tokio::test]
async fn refuses_unusable_locations() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for url in ["", "gs://bucket", "s3:/bucket", "file://relative", file.path().to_str().unwrap()] {
        let error = Store::open(url, &StoreOptions::default(), Runtime::system()).await.err();
        assert!(matches!(error, Some(StoreError::Configuration { .. })), "{url:?}: {error:?}");
    }
}

#[tokio::test]
async fn only_their_owner_can_read_new_and_existing_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let old_path = directory.path().join("access/old");
    fs::create_dir(directory.path().join("access")).unwrap();
    File::create(&old_path).unwrap().set_permissions(fs::Permissions::from_mode(0o644)).unwrap();
    let store = open_store(directory.path()).await;
    assert_eq!(store.swap("access/new", "secret".into(), None).await.check_definite(), Ok(true));
    let part_key = format!("backup/{:020}-{:016x}-{:012}", 1, 2, 0);
    assert_eq!(store.swap(&part_key, "secret".into(), None).await.check_definite(), Ok(true));
    for path in [old_path, directory.path().join("access/new"), directory.path().join(part_key)] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
    }
}
