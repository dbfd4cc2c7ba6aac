# A token was accepted for up to a second after its expiry

**Found by** a model that checked the expiry on several servers. In a test against the emulator, four of four accepted a
token just after its `expires_at`.

**Cause.** The check used a lower bound of the store's time, and the store reports whole seconds.

**Fix.** The clock also tracks an upper bound, which creation and the check use.

**Cost.** A server with few responses from the store may refuse a token up to about a second early.

**Tests.** `token_storage::no_server_accepts_a_token_after_expires_at_although_its_clock_estimate_lags`.
