//! The audit logs of branches and of the tokens.

use axum::body::Body;
use axum::http::Request;
use serde_json::{Value, json};
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::support::{call_service, send_to_service};

struct Administrator {
    service: Service,
    secret: String,
}

impl Administrator {
    async fn create_database() -> Self {
        let store = Store::in_memory(Runtime::seeded(1));
        let service = Service::open(store, ServiceOptions::default()).await.unwrap();
        let request = json!({"name": "root", "grants": {"admin": ["*"]}});
        let token = call_service(&service, "/v1/tokens", request, None).await.into_success();
        Self { service, secret: token["secret"].as_str().unwrap().to_owned() }
    }

    async fn send_json(&self, path: &str, body: Value) -> Value {
        call_service(&self.service, path, body, Some(&self.secret)).await.into_success()
    }

    async fn send_deletion(&self, path: &str) -> u16 {
        let request =
            Request::delete(path).header("authorization", format!("Bearer {}", self.secret));
        send_to_service(&self.service, request.body(Body::empty()).unwrap()).await.status
    }

    /// Reads all pages through a new server. Returns the entries and the last page.
    async fn read_entries(&self, path: &str) -> (Vec<Value>, Value) {
        let store = self.service.get_database().store().clone();
        let service = Service::open(store, ServiceOptions::default()).await.unwrap();
        let (mut entries, mut page_path) = (Vec::new(), path.to_owned());
        loop {
            let page = call_service(&service, &page_path, Value::Null, Some(&self.secret))
                .await
                .into_success();
            entries.extend(page["entries"].as_array().unwrap().clone());
            let Some(cursor) = page["next_cursor"].as_str() else { return (entries, page) };
            page_path = format!("{path}cursor={cursor}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_change_of_a_tag_or_the_retention_is_logged_once() {
    let root = Administrator::create_database().await;
    for _ in 0..2 {
        root.send_json("/v1/tags", json!({"tag": "v1", "write_id": "a"})).await;
        root.send_json("/v1/retention", json!({"retention_s": 60, "write_id": "b"})).await;
        assert_eq!(root.send_deletion("/v1/tags?tag=v1&write_id=c").await, 200);
        assert_eq!(root.send_deletion("/v1/tags?tag=v1").await, 404);
        root.send_json("/v1/pins", json!({})).await;
    }
    let (entries, _) = root.read_entries("/v1/audit?limit=2&").await;
    let fields = ["author", "write_id", "action", "tag", "version", "retention_s"];
    let rows = Value::from_iter(entries.iter().map(|entry| json!(fields.map(|it| &entry[it]))));
    let expected = json!([
        ["root", "c", "delete_tag", "v1", 1, null],
        ["root", "b", "set_retention", null, null, 60],
        ["root", "a", "create_tag", "v1", 1, null],
    ]);
    assert_eq!(rows, expected);
}

#[tokio::test(start_paused = true)]
async fn each_change_of_the_tokens_is_logged_once() {
    let root = Administrator::create_database().await;
    let mut expected = vec![json!([null, "create_token", "root"])];
    for index in 0..80 {
        let name = format!("agent-{index}");
        root.send_json("/v1/tokens", json!({"name": name})).await;
        for _ in 0..2 {
            assert_eq!(
                root.send_deletion(&format!("/v1/tokens?name={name}&write_id={index}")).await,
                200
            );
        }
        expected
            .extend(["create_token", "revoke_token"].map(|action| json!(["root", action, name])));
    }
    let (entries, last_page) = root.read_entries("/v1/tokens/audit?").await;
    let rows =
        entries.iter().rev().map(|it| json!([it["author"], it["action"], it["token"]["name"]]));
    assert_eq!((Vec::from_iter(rows), &last_page["is_truncated"]), (expected, &json!(false)));

    for key in ["access/audit/readme.txt", "access/writes/readme.txt"] {
        root.service.get_database().store().put_once(key, "foreign".into()).await.unwrap();
    }
    let (node, store) = (root.service.get_database().node(), Store::in_memory(Runtime::seeded(2)));
    zograph_maintenance::back_up_database(node, store.clone(), Default::default()).await.unwrap();
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    let copy = Administrator { service, secret: root.secret.clone() };
    assert_eq!(copy.read_entries("/v1/tokens/audit?").await.0, entries);

    let store = root.service.get_database().store();
    let mut pages = store.list("access/audit/").await.unwrap();
    pages.retain(|page| !page.key.ends_with(".txt"));
    let list_problems =
        async || root.service.get_database().verify(Default::default()).await.unwrap().problems;
    assert_eq!(list_problems().await, [""; 0]);
    let records = store.list_page("access/writes/", None, 1).await.unwrap();
    for key in pages.iter().chain(&records).map(|object| &object.key) {
        let bytes = store.get(key).await.unwrap().bytes;
        store.put_once(key, bytes.slice(1..)).await.unwrap();
        assert!(list_problems().await.concat().contains(key), "the damage of {key} is not named");
        if key.starts_with("access/audit/") {
            store.delete(vec![key.clone()]).await.unwrap();
            assert!(list_problems().await.concat().contains(key), "the loss of {key} is not named");
        }
        store.put_once(key, bytes).await.unwrap();
    }
    store.delete(pages.into_iter().map(|page| page.key).collect()).await.unwrap();
    let (entries, last_page) = root.read_entries("/v1/tokens/audit?").await;
    assert_eq!((entries.len(), &last_page["is_truncated"]), (61, &json!(true)));
}
