# A token for one table could read the values of any field

**Fixed.**

**Found by** the outside review of a8ed07c0.

**How it showed.** `POST /v1/rules/NAME/explain` gave it visitors' addresses. Reading the code showed a second way: an audit of a distinct count gives hashes, and the configuration has their secret.

**Cause.** Each handler made the check for itself, and this one did not.

**Fix.** Routes that read fields are in one group, behind the check that every route has. A pass for an audit says whether its holder may query, and a site gives hashes only to one who may.

**Test.** `each_route_of_each_node_admits_only_the_tokens_that_are_meant_for_it` walks each node's `/openapi.json`, and `a_token_that_cannot_query_audits_sums_and_gets_no_hashes`.

**Cost.** A token for a table or for maintenance cannot audit a distinct count, nor anything at a site that has yet to be upgraded.
