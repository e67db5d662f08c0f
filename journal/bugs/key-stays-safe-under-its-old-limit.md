# A key was served as SAFE under its old limit while a long round lasted

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** A customer's limit was lowered while its rule's round waited 7 s for other customers. It was SAFE for 6 s after the edit.

**Cause.** A key's proof was carried on to each later tick at which no site mentioned the key, whatever limits were waiting for the next round.

**Fix.** The proof is carried on only while the key's limit is known to be the same. Keys that the edit leaves alone are still served.

**Test.** `a_key_whose_limit_is_lowered_during_a_long_round_is_not_safe_past_its_deadline_and_the_others_are_served`.
