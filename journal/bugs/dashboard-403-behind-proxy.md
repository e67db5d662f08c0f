# Behind a proxy, the dashboard showed no group's value

**Fixed.**

Found by a tester of the clients and connectors, on real processes.

**How it showed.** Behind nginx with a plain `proxy_pass`, a group's value and chart got 403, "a web page from another origin may not write to this node".

**The cause.** The dashboard asks for those with `POST`. The node compared `Origin` with `Host`, which the proxy had replaced.

**The fix.** A request also passes if the browser sends `Sec-Fetch-Site: same-origin`, which no page can forge, and its origin is HTTPS or an address. A name over plain HTTP is still refused, on purpose: anyone can point one at the node.
Browsers send that header only over HTTPS and to loopback, so a proxy that speaks plain HTTP must pass on `Host`. [The guide](../../docs/guides/dashboard.md) now says so.

**What it cost.** A node without certificates trusts every page of the origin through which an HTTPS proxy serves it.

**The test.** `a_page_behind_a_proxy_is_its_own_if_the_browser_says_so_and_no_name_can_have_been_rebound`.
