# `verify` did not read the tokens' audit log

- **Found by:** a model that read the code.
- **How it showed:** `verify` passed with a lost or damaged page under `access/audit/`, although a damaged one fails every backup.
- **Cause:** It read only `access/tokens`.
- **Fix:** A verification that includes `main` reads every page and every write ID of a token change, and follows the chain of pages.
  It and a backup ignore an object there that is not named by a hash; a model tester found that the first fix did not.
- **Cost:** One get for each token change with a write ID, 64 at a time.
- **Test:** `each_change_of_the_tokens_is_logged_once`.
