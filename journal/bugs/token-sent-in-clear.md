# A forgotten `https://` sends the admin token in the clear

**Fixed.** This covers `token_sent_in_clear`, and the answer to `audit` that had no bound.

Found by the outside review of `010f926`.

**How it showed.** `safezone sites list --url HOST:PORT --ca ca.pem --token-file admin.token` failed, but only after it had sent the token over plain HTTP.

**The cause.** `ClientArgs::client`, which every command and `tail` use, took a bare address for `http://`, and sent the token to any scheme.

**The fix.** With `--ca` or a token, a bare address is HTTPS. `http://` is refused beside `--ca`, and beside a token unless the host is loopback.
No client of a node follows a redirect. The commands heed a `revoked.pem` beside `--ca`, so `audit` shows no token to a revoked site.
`audit` and `tail` read at most 1 MiB of a site's answer, and so does every command of a refusal.

**The tests** are in `crates/net/tests/https.rs`: `a_token_is_never_sent_in_the_clear`, `a_redirect_is_not_followed_and_an_endless_answer_is_not_read`
and `a_command_heeds_the_revocation_list_beside_its_authority`.

**The cost.** Someone who has `SAFEZONE_TOKEN` or `SAFEZONE_CA` set must unset it to call an `--insecure` node.
