# About one seed in a thousand still gives a wrong page or status

**Open.** These are what is left of the [sweep of 20,000 seeds](judging-pages-by-incident.md#sweeps). Its two commonest causes are fixed. Each plan below is a known failure.

| Plan, or seed | What happens | What is known of the cause |
|---|---|---|
| `held-incident-does-not-resume`, `checker-fault-breaks-the-wait-after-a-blind-spell`; 820014558, 820016637 | A held incident's site returns with the value across. It is FIRING, and stays held. If a site then goes missing, the partial finding says "not across" of a value that is, and the same failure may page again | The value is across without the holder too, so a wait for a new incident is running. To resume at once would swallow a real second failure, so that was not done |
| `old-disk-ends-an-incident` | The only failing site restarts on an old disk. The page resolves, and pages again a second later | It is held for one cut, and ends at the next, while the gap still covers most of the window. Untraced |
| `takeover-ends-an-incident-without-its-site` | The site that did most of the failure pauses together with the leader. The next leader resolves the page on its first partial cut | The kernel and the checker may blame different sites for an entropy. Untraced |
| `silent-key-ends-while-its-site-is-missing` | A key's page resolves under a total with `below`, and pages again when the site returns | It seems to be forgotten after `forget_after`, although the missing site has a record of it. The leader may have no way to know that |
| `minor-site-holds-a-page` | A site with under 30% of the failure holds the page for as long as it is missing | The key has a handful of records, and its rule compares two windows. Untraced |
| `clone-hides-late-records` | A key is SAFE for 4 s while its site turns records away | A clone of that site runs during a takeover, and is probably believed. Untraced |
| 820011291, 820016640 | A page while a clone passes for a site that cannot be heard | Probably the clone's sums, which the guarantees do not promise to notice and the checker does not guess |
| 820006353, 820006499 | An incident that refused input holds is FIRING for its `keep_firing_for` after its only site was briefly missing, though the value has long been back | A cut of no site starts the recovery again |
| 820002222 | A page is wrong after three quick edits, the last of which removes the rule | Its ids are no longer lost. The rest is untraced |
| 820000136, 820019093, 820019698 | Two false pages of a total with `below`, and a recovery that is 0.8 s overdue | Untraced. The shrunk plan of the first now passes |
| 830000426, 830004633, 830001443, 830003496 | From the next 5,000 seeds: two false pages, one that is stuck and one that is repeated | Untraced |

Sixteen more seeds were only late, mostly by under half a second. They were not traced. Four of them lack a partial finding while a site is in doubt, for up to 7 s.
