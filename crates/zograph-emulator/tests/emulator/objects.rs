//! Conditions, ranges, multipart uploads, checksums and the data directory.

use bytes::Bytes;
use futures::future::join_all;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{Attribute, Attributes, ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reqwest::Method;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zograph_emulator::{Operation, Profile};

use crate::fixture::{Fixture, get_status, wait_until};

const HELLO_ETAG: &str = "\"5d41402abc4b2a76b9719d911017c592\"";

async fn run_in_memory_and_on_disk(test: impl AsyncFn(Fixture)) {
    let directory = tempfile::tempdir().unwrap();
    test(Fixture::start(Profile::None, None).await).await;
    test(Fixture::start(Profile::None, Some(directory.path())).await).await;
}

#[tokio::test]
async fn conditions_and_ranges_follow_s3() {
    run_in_memory_and_on_disk(async |fixture| {
        let build_put = |name, value| fixture.build_put("key", "hello").header(name, value);
        assert_eq!(get_status(build_put("if-match", HELLO_ETAG)).await, 404);
        let response = build_put("if-none-match", "*").send().await.unwrap();
        assert_eq!(response.headers()["etag"], HELLO_ETAG);
        assert_eq!(get_status(build_put("if-none-match", "*")).await, 412);
        assert_eq!(get_status(build_put("if-match", "\"other\"")).await, 412);
        assert_eq!(get_status(build_put("if-match", HELLO_ETAG)).await, 200);

        let build_get = |name, value| fixture.build_request(Method::GET, "key").header(name, value);
        assert_eq!(get_status(build_get("if-none-match", HELLO_ETAG)).await, 304);
        assert_eq!(get_status(build_get("if-match", "\"other\"")).await, 412);
        assert_eq!(get_status(build_get("range", "bytes=5-")).await, 416);
        for (range, expected) in [("bytes=1-2", "el"), ("bytes=-3", "llo"), ("bytes=3-99", "lo")] {
            let response = build_get("range", range).send().await.unwrap();
            assert_eq!(response.status(), 206);
            assert_eq!(response.text().await.unwrap(), expected);
        }

        let build_delete = || fixture.build_request(Method::DELETE, "key");
        assert_eq!(get_status(build_delete().header("if-match", "\"other\"")).await, 412);
        assert_eq!(get_status(build_delete()).await, 204);
        assert_eq!(get_status(build_delete()).await, 204);
        assert_eq!(get_status(build_put("if-none-match", "*")).await, 200);

        let statistics = fixture.emulator.reset_statistics();
        let puts = &statistics.by_prefix["zograph/"][&Operation::Put];
        assert_eq!((puts.conditional_put_count, puts.failed_conditional_put_count), (6, 3));
        assert_eq!((puts.request_bytes, puts.by_status[&412]), (30, 2));
        assert_eq!((statistics.object_count, statistics.stored_bytes), (1, 5));
        assert_eq!(fixture.emulator.get_statistics().total.request_count, 0);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn exactly_one_concurrent_conditional_put_succeeds() {
    run_in_memory_and_on_disk(async |fixture| {
        let mut condition = ("if-none-match", "*".to_owned());
        for round in 0..20 {
            let responses = join_all((0..16).map(|writer_index| {
                let request = fixture.build_put("head", &format!("{round}-{writer_index}"));
                request.header(condition.0, &condition.1).send()
            }));
            let responses: Vec<_> = responses.await.into_iter().map(Result::unwrap).collect();
            let applied_index =
                responses.iter().position(|response| response.status() == 200).unwrap();
            assert_eq!(responses.iter().filter(|response| response.status() == 412).count(), 15);
            assert_eq!(fixture.get_text("head").await, Some(format!("{round}-{applied_index}")));
            condition =
                ("if-match", responses[applied_index].headers()["etag"].to_str().unwrap().into());
        }
    })
    .await;
}

#[tokio::test]
async fn multipart_upload_is_validated_and_concatenated() {
    run_in_memory_and_on_disk(async |fixture| {
        let (store, path) = (fixture.build_store(), Path::from("large"));
        let mut content = vec![0; (5 << 20) + 1_000];
        StdRng::seed_from_u64(1).fill_bytes(&mut content);
        let content = Bytes::from(content);
        let upload_id = store.create_multipart(&path).await.unwrap();
        let put_part = async |index, bytes: Bytes| {
            store.put_part(&path, &upload_id, index, bytes.into()).await.unwrap()
        };
        let last_part = put_part(1, content.slice(5 << 20..)).await;
        let small_part = put_part(0, content.slice(..10)).await;
        let complete_upload = async |first_part| {
            store.complete_multipart(&path, &upload_id, vec![first_part, last_part.clone()]).await
        };
        let error = complete_upload(small_part.clone()).await.unwrap_err();
        assert!(error.to_string().contains("EntityTooSmall"), "{error}");
        let first_part = put_part(0, content.slice(..5 << 20)).await;
        let error = complete_upload(small_part).await.unwrap_err();
        assert!(error.to_string().contains("InvalidPart"), "{error}");
        assert_eq!(fixture.get_text("large").await, None);

        let result = complete_upload(first_part.clone()).await.unwrap();
        assert!(result.e_tag.unwrap().ends_with("-2\""));
        let error = complete_upload(first_part).await.unwrap_err();
        assert!(error.to_string().contains("NoSuchUpload"), "{error}");
        store.copy(&path, &Path::from("copy")).await.unwrap();
        let range = store.get_range(&Path::from("copy"), 7..(5 << 20) + 9).await.unwrap();
        assert!(range == content.slice(7..(5 << 20) + 9));

        // A read in progress keeps its version.
        let download = store.get(&path).await.unwrap();
        store.put(&path, "replacement".into()).await.unwrap();
        assert!(download.bytes().await.unwrap() == content);
    })
    .await;
}

#[tokio::test]
async fn chunked_bodies_and_checksums_are_verified() {
    let fixture = Fixture::start(Profile::None, None).await;
    let build_put = |body| {
        fixture
            .build_put("key", body)
            .header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
            .header("x-amz-decoded-content-length", "5")
    };
    for body in [
        "5\r\nhellO\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n",
        "4\r\nhell\r\n0\r\n\r\n",
        "5\r\nhello\r\n",
        "ffffffffffffffff\r\nhello\r\n0\r\n\r\n",
    ] {
        assert_eq!(get_status(build_put(body)).await, 400, "{body:?}");
    }
    let wrong_md5 = fixture.build_put("key", "x").header("content-md5", "XUFAKrxLKna5cZ2REBfFkg==");
    assert_eq!(get_status(wrong_md5).await, 400);
    assert_eq!(fixture.get_text("key").await, None);
    let body =
        "2;chunk-signature=00\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n";
    assert_eq!(get_status(build_put(body)).await, 200);
    assert_eq!(fixture.get_text("key").await.unwrap(), "hello");
}

#[tokio::test]
async fn oversized_and_incomplete_bodies_store_nothing() {
    let fixture = Fixture::start(Profile::None, None).await;
    let send_head = async |length: u64| {
        let mut stream = TcpStream::connect(fixture.emulator.get_address()).await.unwrap();
        let head = format!("PUT /zograph/key HTTP/1.1\r\ncontent-length: {length}\r\n\r\nabc");
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    };
    let mut status_line = [0; 12];
    send_head(6 << 30).await.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 400");
    drop(send_head(10).await);
    wait_until(async || fixture.emulator.get_statistics().total.request_count == 2).await;
    assert_eq!(fixture.get_text("key").await, None);
}

#[tokio::test]
async fn data_directory_survives_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let try_start = || Fixture::try_start(Profile::None, Some(directory.path()));
    let get_start_error =
        async || try_start().await.err().map(|error| format!("{error:#}")).unwrap();
    let fixture = try_start().await.unwrap();
    let attributes = Attributes::from_iter([(Attribute::Metadata("name".into()), "value")]);
    let (store, path) = (fixture.build_store(), Path::from("kept"));
    store.put(&path, "old".into()).await.unwrap();
    store.put_opts(&path, "hello".into(), attributes.clone().into()).await.unwrap();
    let expected_metadata = store.head(&path).await.unwrap();
    for key in ["deleted", "..%2Foutside"] {
        assert_eq!(get_status(fixture.build_put(key, key)).await, 200);
    }
    store.delete(&Path::from("deleted")).await.unwrap();
    assert!(get_start_error().await.contains("another emulator"));

    drop(fixture);
    let shard_path = directory.path().join("zograph.bucket/00");
    std::fs::write(shard_path.join("interrupted.staged"), "partial").unwrap();
    let mut fixture = None;
    wait_until(async || {
        fixture = try_start().await.ok();
        fixture.is_some()
    })
    .await;
    let fixture = fixture.unwrap();
    let object = fixture.build_store().get(&path).await.unwrap();
    assert_eq!(object.meta, expected_metadata);
    assert_eq!(object.attributes, attributes);
    assert_eq!(object.bytes().await.unwrap(), "hello");
    assert_eq!(fixture.get_text("deleted").await, None);
    assert_eq!(fixture.get_text("..%2Foutside").await.unwrap(), "..%2Foutside");
    assert!(!shard_path.join("interrupted.staged").exists());
    assert_eq!(fixture.emulator.get_statistics().object_count, 2);

    drop(fixture);
    std::fs::write(shard_path.join("damaged.object"), "not an object").unwrap();
    wait_until(async || get_start_error().await.contains("damaged.object")).await;
}
