# Edits

[docs/internals/edits.md](../docs/internals/edits.md) describes what was built. This page has the reasons.

## Edits reconcile

**The problem.** Every edit started every monitor afresh, and each site then sent all its keys again. Four open bugs came from that, and three waits had been added to hold edits back so that a start could finish. The longest made the API answer 503.

**What it gains.** `scripts/edit-costs.py`, with 5,000 firing keys of 20 random characters at four sites on loopback. These are the bytes at the busiest site in 18 s, both ways, from one run of each binary.

| Edit | `1a9b12ab` | Now |
|---|--:|--:|
| None | 264 | 277 |
| A comment | 105,702 | 430 |
| A label that no rule reads | 105,527 | 385 |
| One more site | 219,851 | 396 |

Neither binary gave a firing key a new epoch in these runs. The stories in `edit_costs.rs` hold each edit under 2 kB, with a rule file of 20 kB.

Each part removes a cost of its own:

| Part | Without it |
|---|---|
| A monitor whose rule is unchanged goes on, and has its own session | Each site sends every name again: the 105 kB |
| Each site has a share and a session of its own in a keyed monitor | One more site changes everybody's share, and so starts every stream again |
| A site is sent only the file's new lines | A comment costs the whole file, which may have 512 KiB |
| The leader understands reports under its last 64 rule files | What a site says between the edit and its order is lost, and a run of edits keeps it from ever counting |

**Options that were weighed, and not built.**

- *Round each share down to a power of two.* Streams would still start again at the 1,025th site, and up to half of every share would be given up at all times. Giving later sites their shares out of the leader's half costs the first sites nothing, and lasts until the fleet has doubled.
- *Name rules by their fingerprints in messages.* That needs no renumbering, but adds eight bytes for each rule to reports of 25.
- *A general diff for the file.* Myers' algorithm is quadratic if every line changes, and runs on the thread that must send heartbeats. Looking each line up in the old file takes one pass, and also copes with rules that have moved.

**Traps.** A reference used to be named by the plan's version. Once floors outlast an edit, two references could share a name, so each now has a number of its own. And in a run of edits the leader patches a file that the site has already left behind, so a site keeps its last 16.

**What still starts again.** An edit of a rule's own limit, waits or bounds replaces that rule's monitor. Sites keep its sums, but state its keys again, and its groups are restated through `filling`.
Changing it in place was not built: floors are about the limit, so all would have to be stated again anyway, and every stored status names the rule's version.

## Make before break

**The problem.** After an edit that needs what the log lacks, the window was only the seconds since the edit. [A burst paged](bugs/more-decimals-page-falsely.md), [a skewed sample paged](bugs/new-category-value-pages.md), and [an open page resolved](bugs/edit-resolves-partial-page.md).
[A key that had changed meaning](bugs/edit-of-a-by-field-resolves-page.md) waited out its `for` with no page open. Earlier fixes guessed at the old records or withheld findings, and were undone because they lost true pages.
The only exact thing at hand in that time is the old rule, so that goes on deciding.

**Where the two versions live.**

| Option | Verdict |
|---|---|
| A second rule set beside the first in the store, the wire, the log and the checkpoint | Four formats change, and a site decodes each batch twice |
| Sites log the new fields, and fill the new rule from the log at the switch | The simplest. But no wait runs meanwhile, so a key that is pending at the switch starts again, and the page for "other" still ends `for` before the next begins |
| One source that holds both files, and compiles to one set | Chosen. Everything that carries rules carries text, so no format changed |

**When there is an overlap.** It is decided from the two files alone. The leader could instead overlap after every edit of the sums, and switch once the sites report no gap. That would also cover a field that an earlier edit has only just declared, and end `filling`.
But `rules apply` could not say when the new rule takes over, and the usual edit would no longer be in force when the call returns. That case is left to the stand-ins: it resolves no page, but a burst can page.

**Wrong guesses.**

- The earlier file's fields were to be appended to the new ones, so that the new rules need not be compiled again. But a sum's key depends on the order of the fields that it reads, so the old rule would have got another fingerprint and lost its sums. The fields are now merged by name.
- Incoming monitors were to run with an endless `for`, so that they only ever wait. A rule's cadence follows from its `for` at both ends, so they run the real rule, and an incident of theirs becomes a finished wait at the switch.
- The test expected "other" to resolve and the new key to page at one instant. The new key pages a moment before, which is the better order.
- At first the old version always decided to the end. An operator who mends a renamed field by declaring its new name would then have had a blind rule for ten more minutes. It now gives way once its field has gone at every site.

**Costs.** For up to ten minutes, sites keep both versions' sums and log a changed field twice. A new limit in the same edit waits too. The leader compiles the joined file on its own thread, once for the edit and once for the switch.
The incoming waits are not stored, so a failover puts the switch off by `for` and a lease.

**What is not covered.** The simulator's oracle takes one list of fields, so no seed has an overlap. The stories in `listed_values.rs` lose the leader at 48 moments around a switch, and `pages/edits.rs` restarts real sites and the coordinator in one.

## Seed 770101483

A higher `max_groups` gives room to a key that is across, under a `for` of 6 s. The rule stays UNCERTAIN for 0.23 s longer than the checker allows. That is not mended.

The first guess was that the query which ends the wait is sent too late for its tick. Sending it 200 ms sooner changed nothing, and was not kept.
The messages show the cause. A site names its keys only at judged ticks, here every 1.5 s, and the first after the fill is 1.3 s after the edit. The wait begins there, and the key fires exactly `for` later.
The checker counts `for` from the fill. To begin sooner, a site would have to state its keys between two rounds. It is what remains of [the doubt about a key that has found room](bugs/key-that-found-room-waits-out-its-for.md).
