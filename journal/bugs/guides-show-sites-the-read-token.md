# The guides showed every site a token that can query the fleet

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** The example for Prometheus and the runbook's upgrade sent the read token to each site, which could keep it.

**Cause.** There was no token for metrics alone.

**Fix.** `certs init` also makes `metrics.token`, which only sites list and which opens only `/metrics`. The upgrade reads a node's version from `/openapi.json`, which needs no token.

**Test.** `each_route_of_each_node_admits_only_the_tokens_that_are_meant_for_it` and `the_example_for_prometheus_shows_sites_only_the_token_for_their_metrics`.

**Cost.** An existing authority needs that file to be made once, after its sites are upgraded: a8ed07c0 cannot read a list that has the new scope.
