//! Generated keys above 2^53, as 0.2.0 stored them, in the requests of JavaScript clients.

use serde_json::{Value, json};

use crate::support::{TestServer, send_request};

const NODE_KEY: i64 = (1 << 62) + 1_001;
const EDGE_KEY: i64 = (1 << 61) + 1_001;

/// Like `JSON.stringify`, this writes the shortest digits that identify the float.
fn round_key(key: i64) -> i64 {
    (key as f64).to_string().parse().unwrap()
}

#[tokio::test]
async fn javascript_client_cannot_name_another_row_with_a_rounded_key() {
    let server = TestServer::start().await;
    for query in [
        "CREATE NODE TABLE Note(_id INT64 PRIMARY KEY, line INT64)",
        "CREATE REL TABLE Link(FROM Note TO Note, _id INT64 PRIMARY KEY)",
        "UNWIND range(1, 2000) AS i CREATE (n:Note {_id: 4611686018427387904 + i, line: i}) \
         CREATE (n)-[:Link {_id: 2305843009213693952 + i}]->(n)",
        // These edges sort before all old ones.
        "CREATE (n:Note {line: -1}) WITH n UNWIND range(1, 1100) AS i CREATE (n)-[:Link]->(n)",
    ] {
        assert_eq!(server.post_json("/v1/query", json!({"query": query})).await.status, 200);
    }
    let send_body = async |agent: &str, path: &str, body: &Value| {
        send_request(server.build_post(path, body).header("user-agent", agent)).await
    };
    let (key, edge_key) = (round_key(NODE_KEY), round_key(EDGE_KEY));
    let create_query = |pattern: &str, id: Value| json!({"query": format!("MATCH {pattern} RETURN n.line"), "parameters": {"id": id}});
    let create_edge_query = |condition: &str| {
        create_query(&format!("(n)-[e:Link]->() WHERE {condition}"), edge_key.into())
    };
    let create_list_query = |start: &str, condition: &str| {
        let query = format!("{start} (n)-[e:Link]->() WHERE {condition} RETURN n.line");
        let parameters = json!({"ids": [edge_key], "mixed": [1, edge_key], "note": "42",
            "row": {"edge": {"key": edge_key}}});
        json!({"query": query, "parameters": parameters})
    };
    let update = json!({"op": "update", "table": "Note", "key": {"_id": key}, "set": {"line": 0}});
    for (path, body) in [
        ("/v1/query", create_query("(n:Note {_id: $id})", key.into())),
        ("/v1/query", create_query(&format!("(n:Note {{_id:\n{key}}})"), Value::Null)),
        ("/v1/query", create_query("(n)-[:Link {_id: $id}]->()", edge_key.into())),
        ("/v1/query", create_edge_query("e._id = toInteger($id)")),
        ("/v1/query", create_edge_query("e['_id'] = $id")),
        ("/v1/query", create_edge_query("toString(e._id) = toString($id)")),
        ("/v1/query", create_edge_query("// the user's edge\n/* it's \"old */ e.`_id` = $id")),
        ("/v1/query", create_edge_query("toInteger(toString(e._id)) = $id")),
        ("/v1/query", create_edge_query("e._id = toInteger('' + $id)")),
        ("/v1/query", create_list_query("UNWIND $ids AS id MATCH", "e._id = toInteger(id)")),
        ("/v1/query", create_list_query("MATCH", "any(id IN $ids WHERE e._id = toInteger(id))")),
        ("/v1/query", create_list_query("UNWIND $mixed AS id MATCH", "e._id = toInteger(id)")),
        ("/v1/query", create_list_query("MATCH", "e._id = toInteger($row.edge.key)")),
        ("/v1/query", create_edge_query("/* /* old */ it's */ e._id = $id")),
        ("/v1/query", create_edge_query(r"{`a\`b`: true}.`a``b` AND e._id = $id")),
        ("/v1/commit", json!({"mutations": [update]})),
    ] {
        for agent in ["node", "axios/1.7.2"] {
            let reply = send_body(agent, path, &body).await;
            assert_eq!(reply.status, 400, "{body}");
            assert!(reply.body["error"]["message"].as_str().unwrap().contains("toString"));
        }
        assert_eq!(send_body("python-requests/2.32", path, &body).await.status, 200);
    }
    for (pattern, id) in [
        ("(n:Note {_id: $id})", json!(NODE_KEY)),
        ("(n:Note {_id: toInteger($id)})", json!(key.to_string())),
        ("(n:Note {line: 1}) WHERE $id <> ''", json!(format!("complete/{key}"))),
        (&format!("(n:Note {{line: 1}}) WHERE 'task {key}' <> ''"), Value::Null),
        ("(n:Note {_id: $id[0]})", json!([key, NODE_KEY])),
        // Neither compares the number with the key of an edge, so the edges are not scanned.
        ("(n:Note {line: 1}) WHERE n._id > $id", json!(edge_key)),
        ("(n:Note {line: 1})-[e]->() WHERE toString(e._id) <> '' AND $id > 0", json!(edge_key)),
        (
            "(n:Note {line: 1}) UNWIND $id.keys AS key MATCH (n)-[e]->() WHERE e._id = toInteger(key)",
            json!({"keys": ["2305843009213693953"], "time": edge_key}),
        ),
        // A time in nanoseconds, which is near no key.
        ("(n:Note {line: 1}) WHERE n._id > $id", json!(1_800_000_000_000_000_000_i64)),
    ] {
        let reply = send_body("node", "/v1/query", &create_query(pattern, id)).await;
        assert_eq!(reply.body["rows"].as_array().map(Vec::len), Some(1), "{reply:?}");
    }
}
