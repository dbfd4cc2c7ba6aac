//! The OpenAPI document: the routes' own descriptions, plus the errors and security they share.

use std::sync::LazyLock;

use utoipa::openapi::header::Header;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};

use super::error::ErrorResponse;

const ERROR_STATUSES: [(&str, &str); 12] = [
    ("400", "`invalid_request`: fix the request"),
    ("401", "`unauthenticated`: the token is missing, unknown or revoked"),
    ("403", "`forbidden`: the token lacks the right"),
    ("404", "`not_found`"),
    ("409", "`conflict`, `constraint_violation`: read again; `write_id_fenced`: use a new ID"),
    ("410", "`version_expired`: read a later version"),
    ("413", "`limit_exceeded`: fix the request"),
    ("422", "`write_id_reused`: the ID is committed with another payload"),
    ("429", "`throttled`: resend with the same ID after `Retry-After` seconds"),
    ("500", "`damaged`: a stored object is missing or fails its checksum"),
    ("503", "`unavailable`, `write_in_progress`: resend with the same ID after `Retry-After`"),
    ("504", "`outcome_unknown`: resend with the same ID, or ask its status"),
];

/// Returns the document that the server publishes at `/openapi.json`.
pub fn get_openapi_document() -> &'static OpenApi {
    static DOCUMENT: LazyLock<OpenApi> = LazyLock::new(build_document);
    &DOCUMENT
}

fn build_document() -> OpenApi {
    let mut document = crate::routes::build_router().into_openapi();
    document.info = Info::new("zograph", env!("CARGO_PKG_VERSION"));
    document.info.description = Some("A versioned graph database on an object store.".into());
    // The empty requirement stands for a listener that needs no token.
    let bearer = SecurityRequirement::new("bearer", [""; 0]);
    document.security = Some(vec![bearer, SecurityRequirement::default()]);

    let components = document.components.get_or_insert_default();
    components
        .add_security_scheme("bearer", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    let mut schemas = vec![(ErrorResponse::name().into_owned(), ErrorResponse::schema())];
    ErrorResponse::schemas(&mut schemas);
    components.schemas.extend(schemas);
    for (status, description) in ERROR_STATUSES {
        let content = Content::new(Some(Ref::from_schema_name(ErrorResponse::name())));
        let mut response =
            ResponseBuilder::new().description(description).content("application/json", content);
        if matches!(status, "429" | "503") {
            response = response.header("Retry-After", Header::new(u32::schema()));
        }
        let name = format!("Error{status}");
        for item in document.paths.paths.values_mut() {
            let operations = [&mut item.get, &mut item.post, &mut item.put, &mut item.delete];
            for operation in operations.into_iter().flatten() {
                let entry = operation.responses.responses.entry(status.to_owned());
                entry.or_insert_with(|| Ref::from_response_name(&name).into());
            }
        }
        components.responses.insert(name, response.into());
    }
    document
}
