# A limited token could not audit, and audits showed tokens to sites

**Fixed.**

**Found by** the outside review of ff81bee6, with `limited_token_cannot_audit`.

**How it showed.** Sites answered a team's token with 401. With any other token, `audit` showed it to every site, and one that had been broken into could keep it.

**Cause.** Limited tokens were listed only at coordinators. Listing them at sites, and no more, would have let a site learn a token that edits.

**Fix.** Sites list limited tokens, for reading. `audit` shows sites no token at all. It fetches a pass for each, which a coordinator signs with its TLS key, and which is good only for audits at that site for 30 s. That needs no new secret, and works under an operator's own authority.

**Test.** `a_limited_token_audits_sites_that_have_never_heard_of_it`, `a_pass_is_good_only_at_its_site_and_only_as_a_coordinator_signed_it` and `a_site_is_told_of_limited_tokens`.

**Cost.** One more request to a coordinator for each site. With credentials, the new `audit` cannot check a site of an earlier release: falling back to the token would let any site ask for it.

**Considered.** A token derived from the caller's, for each site. Every site holds the same hashes, so any could derive the others'. A scope of its own for `explain` was left out: released clients call it with the read token, as the reference says that they may.
