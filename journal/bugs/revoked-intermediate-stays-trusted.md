# A revoked or expired intermediate authority stayed trusted

**Fixed.**

**Found by** a tester of the operator's tools, with `revoked_intermediate_stays_trusted`.

**How it showed.** A site under an authority that the root had revoked stayed present, and linked again. If the authority expired, its open links lasted.

**Cause.** Only a node's own certificate was looked for in the lists, and only its end closed a link.

**Fix.** The whole chain is checked at the handshake and at each reload, and a link ends with the first certificate of it that does. A root needs no list, as before.

**Test.** `a_link_ends_when_an_intermediate_authority_is_revoked_or_runs_out`.

**Cost.** A chain with an intermediate is verified twice at each handshake.
