//! The rules of S3 Express One Zone.

use reqwest::{Method, RequestBuilder};
use zograph_emulator::{DEFAULT_DIRECTORY_BUCKET, Profile};

use crate::fixture::{Fixture, get_status};

fn build_request(fixture: &Fixture, method: Method, path: &str, token: &str) -> RequestBuilder {
    let url = format!("{}/{DEFAULT_DIRECTORY_BUCKET}{path}", fixture.emulator.get_endpoint());
    let request = fixture.client.request(method, url).header("authorization", "any");
    if token.is_empty() { request } else { request.header("x-amz-s3session-token", token) }
}

/// Returns the text of each element `name` in the response.
async fn fetch_elements(request: RequestBuilder, name: &str) -> Vec<String> {
    let text = request.send().await.unwrap().text().await.unwrap();
    let tag = format!("<{name}>");
    text.split(&tag).skip(1).map(|rest| rest.split('<').next().unwrap().to_owned()).collect()
}

async fn start_session() -> (Fixture, String) {
    let fixture = Fixture::start(Profile::None, None).await;
    let request = build_request(&fixture, Method::GET, "?session", "");
    let token = fetch_elements(request, "SessionToken").await.remove(0);
    (fixture, token)
}

#[tokio::test]
async fn object_requests_need_a_current_session_and_get_random_etags() {
    let (fixture, token) = start_session().await;
    let build_put = |token: &str| build_request(&fixture, Method::PUT, "/key", token).body("same");
    let expired_token = format!("{DEFAULT_DIRECTORY_BUCKET}:1");
    for (token, code) in
        [("", "AccessDenied"), ("other", "InvalidToken"), (&expired_token, "ExpiredToken")]
    {
        assert_eq!(fetch_elements(build_put(token), "Code").await, [code]);
    }
    let put_object = async || build_put(&token).send().await.unwrap().headers()["etag"].clone();
    let (first_etag, second_etag) = (put_object().await, put_object().await);
    assert_eq!(get_status(build_put(&token).header("if-match", first_etag)).await, 412);
    assert_eq!(get_status(build_put(&token).header("if-match", second_etag)).await, 200);
    assert_eq!(get_status(fixture.build_request(Method::GET, "?session")).await, 405);
}

#[tokio::test]
async fn listings_are_complete_but_unordered_and_restricted() {
    let (fixture, token) = start_session().await;
    let keys = Vec::from_iter((10..50).map(|index| format!("a/{index}")));
    for key in &keys {
        let put = build_request(&fixture, Method::PUT, &format!("/{key}"), &token).body("x");
        assert_eq!(get_status(put).await, 200);
    }
    let build_listing =
        |query: &str| build_request(&fixture, Method::GET, &format!("?{query}"), &token);
    let (mut listed_keys, mut next_token) = (Vec::new(), Some(String::new()));
    while let Some(continuation) = next_token {
        let query = format!("list-type=2&prefix=a/&max-keys=7{continuation}");
        listed_keys.extend(fetch_elements(build_listing(&query), "Key").await);
        let tokens = fetch_elements(build_listing(&query), "NextContinuationToken").await;
        next_token = tokens.first().map(|token| format!("&continuation-token={token}"));
    }
    assert_ne!(listed_keys, keys);
    listed_keys.sort();
    assert_eq!(listed_keys, keys);
    for (query, expected_status) in [
        ("list-type=2&prefix=a/1", 400),
        ("list-type=2&delimiter=-", 400),
        ("list-type=2&start-after=a/1", 501),
        ("prefix=a/", 501),
    ] {
        assert_eq!(get_status(build_listing(query)).await, expected_status, "{query}");
    }
}
