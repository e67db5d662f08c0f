# A first reading of the manual

**The problem.** The manual had just been [cut to 45,000 words](shorter-manual.md). Can someone who has never seen the product still predict its pages, and set up a fleet? The reader was a model, which read no code or journal until it had done both.

## Ten stories

The predictions were written from `docs/paging.md` alone, before anything ran. Each story then ran twice on real processes, with two development builds of 0.3.0, on a busy machine.
There were a lone coordinator, a webhook and four sites A to D, each with 100 records a second. The window was 20 s, `unseen_for` 40 s and the lease 10 s.

T is `count()` below 6,400, E is `mean(status >= 500)` above 0.05, and K is E by customer. Times are seconds after the first kill or pause, in the first and second run.

| | Story | Prediction | Result |
|---|---|---|---|
| 1 | T: A is killed, and is back after 20 s | No page, and no `SafezoneUnconfirmed` | No page. **The ticket came**, from 14 and 15 to 25 and 26 |
| 2 | T: A is killed for good | That ticket at 26, and a page between 40 and 53 | **The ticket at 16 and 15**, and the page at 46 and 44 |
| 3 | E: A fails and pages, is killed, and returns well at 70 | One page, which ends at about 80 | One page, ended at 78 and 82 |
| 4 | E: A fails and pages, B is killed, and A recovers at 3 | The page ends at 16 to 26 | Ended at 15 and 16 |
| 5 | E: A fails and pages, and is killed. B fails from 30 | A new page at 38, and the old one ends | So it was, at 40 and 38 |
| 6 | E: A is paused, and the others fail from 15 | A page at 22 to 25, and no `SafezoneUnconfirmed` | So it was, at 23 in both |
| 7 | E: A fails and pages, is killed, and is retired at 29 | The page ends at once | So it did |
| 8 | T: A is killed, and the others drop to a fifth at 12 | A page at 19 to 22, and no `SafezoneUnconfirmed` | The page at 20 in both. **The ticket came first**, at 14 and 15 |
| 9 | K: a customer fails at A and pages. A is killed, and returns failing at 15 | One page throughout | So it was |
| 10 | E: A and B fail and page, and are killed. They return well at 30 and 60 | One page, which ends at about 70 | One page, **ended at 65** in both |

Every page and resolution was predicted, and no other came of the faults. The misses have two causes, and the page now states both:

- The reader took "the records at hand" to include what the missing site had sent before it left. The seen value has none of those, so it crosses as soon as the site is missed, and the ticket comes earlier.
- A returning site needs *up to* 10 s of records, since its last word fills ever less of the window.

The page also did not say when `SafezoneSiteMissing` comes, as it did in all ten, or what "across", "lease" and "cut" mean. Under T, each new fleet paged until its first window had filled, as the page says.
Being held is not sent to a webhook, so the times at which pages were held were not checked.

## A fleet from the guides

The fleet had TLS and tokens, three coordinators on etcd 3.4, and three sites that followed the logs of real nginx servers, one of them a pair. It paged a real Alertmanager with the example routes.
The first trial, the drill, an alert for each customer, a query, a preview, a distinct count, a pair's failover, and a restore from a snapshot that lacked an edit all worked.

The programs were started by hand on loopback addresses, with the flags of `deploy/`. The package, SSH, systemd, the dashboard and the jobs for Prometheus were not tried.

| Where | What happened | Outcome |
|---|---|---|
| Writing a rule | After the deployment guide its file was refused three times: for a taken name, another `path`, and the read token | The guide says all three |
| Deploy | LAST EXACT, EVIDENCE and EPOCH were not explained | It has a table |
| Deploy | The example rule fires at once unless the hosts are named like its origins | It warns of that |
| Deploy | The new alert for each customer "may not page", yet paged, and opened a ticket | It says so |
| Deploy, exporters | Neither warned that `rules apply` removes the rules that a file lacks | Both do |
| Pairs | The commands leave `tail` with one member's address, so the site had no input when that member died. With both addresses it lost none of its statuses | Reported |
| Distinct counts | The query needs a field that nothing had declared, the example nginx log has no `remote_addr`, and `distinct_secret` is refused in a namespace | Reported |
| Runbook | A rule with `keep_firing_for` that had never fired stayed UNCERTAIN after the restore, although "the statuses return" | It says for how long |
| Runbook | "These variables" led to a block that also removes a member of etcd | It names the two lines |
| Tickets | "A new rule has at least 10 s" does not hold for a new fleet, whose `SafezoneUncertain` came after a second | The page says so. The product is unchanged |

The product had four faults, all in its words. `98eb0467` changes them, and the reader did not run that build.

- After the restore, a healthy rule said that "a value is across its limit".
- A reason kept the value of its first moment, beside a newer one.
- A held page was said to stay open "until it is SAFE", although story 4's ended while UNCERTAIN.
- A page said "1 records".

## What was put back

The reference and the guides were compared with those of `9acedc37`, apart from the glossary, the short guides that had hardly changed, and the pages on pairs and distinct counts. Of the internals, only the page on time was. The guarantees, the known issues and the figures were not.

With the mends above, the manual grew by about 2,100 words, to 47,000. They are mostly defaults, limits, exit codes, what a command refuses, what an edit keeps, and how a rotation or a line is recognised.
The limits on the names of rules and namespaces and on a site's labels were in neither manual, and come from the code.

About a dozen of the restored facts were checked by running them, or against `--help` or a constant. The rest are the earlier manual's word.
Fields that the two OpenAPI documents describe were left out, as were the finer bounds on a hostile site and the cases of a lone coordinator's first time, on which no user can act.
