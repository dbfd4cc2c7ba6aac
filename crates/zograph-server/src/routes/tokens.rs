//! Token management, which needs the admin right on all branches.

use super::{Caller, Json, JsonResult, OpenApiRouter, Query, Right, routes};
use crate::access::{
    self, CreateTokenRequest, CreatedToken, RevokeTokenRequest, Token, TokenAuditPage,
    TokenAuditRequest, TokenList,
};

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(create_token, list_tokens, revoke_token))
        .routes(routes!(get_token_audit_log))
}

/// Create a bearer token.
#[utoipa::path(post, path = "/v1/tokens", request_body = CreateTokenRequest,
    responses((status = 200, description = "The token's secret", body = CreatedToken)))]
async fn create_token(
    caller: Caller,
    Json(request): Json<CreateTokenRequest>,
) -> JsonResult<CreatedToken> {
    let database = caller.authorize_all_branches(Right::Admin)?;
    caller.record_token_write_id(request.write_id.clone());
    database.node().check_database().await?;
    let result = access::create_token(database.node(), caller.get_principal(), request).await;
    let token = result.map_err(|error| caller.add_token_write_id(error))?;
    caller.get_state().authenticator.record_new_token();
    Ok(Json(token))
}

/// List the tokens, without their secrets.
#[utoipa::path(get, path = "/v1/tokens",
    responses((status = 200, description = "The tokens", body = TokenList)))]
async fn list_tokens(caller: Caller) -> JsonResult<TokenList> {
    let database = caller.authorize_all_branches(Right::Admin)?;
    Ok(Json(access::list_tokens(database.node()).await?))
}

/// Revoke a token. Every server refuses it within 5 seconds.
#[utoipa::path(delete, path = "/v1/tokens", params(RevokeTokenRequest),
    responses((status = 200, description = "The revoked token", body = Token)))]
async fn revoke_token(
    caller: Caller,
    Query(request): Query<RevokeTokenRequest>,
) -> JsonResult<Token> {
    let database = caller.authorize_all_branches(Right::Admin)?;
    caller.record_token_write_id(request.write_id.clone());
    database.node().check_database().await?;
    let result = access::revoke_token(database.node(), caller.get_principal(), request).await;
    Ok(Json(result.map_err(|error| caller.add_token_write_id(error))?))
}

/// List the creations and revocations of tokens with their authors, newest first.
#[utoipa::path(get, path = "/v1/tokens/audit", params(TokenAuditRequest),
    responses((status = 200, description = "One page of changes", body = TokenAuditPage)))]
async fn get_token_audit_log(
    caller: Caller,
    Query(request): Query<TokenAuditRequest>,
) -> JsonResult<TokenAuditPage> {
    let database = caller.authorize_all_branches(Right::Admin)?;
    Ok(Json(access::read_audit_page(database.node(), request).await?))
}
