# With `--pages-ca`, an Alertmanager that takes only P-384 got no page

**Fixed.** Found by the outside review of a8ed07c0, with `alertmanager_with_p384_gets_no_page`.

**Cause.** Clients of outside servers had come to share the nodes' list of curves, which left out P-384 to save time.

**Fix.** The list has it, in the last place. Nodes still agree on X25519. That also mends `scrape` and the commands.

**Test.** `a_server_may_insist_on_any_of_the_usual_curves`.
