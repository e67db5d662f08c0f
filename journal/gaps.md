# What a site says of the input that its sums lack

## The problem

A site had three ways to say that something was missing: one *caveat* for each rule, a flag for late records, and guesses
about which fields had gone. None said how much was missing, and one caveat hid the others. So a leader could only withhold
a finding or believe it, and each choice had its bugs: a [false page](bugs/new-category-value-pages.md) or a
[lost one](bugs/listing-other-mutes-silence-rule.md). Three fixes were built and undone for that reason.

The guesses were 565 lines at the site, with more in every decoder and a list of undeclared names in every frame of the log.
[Six pairs of stories](bugs/dropped-field-looks-like-ended-errors.md) gave them the same bytes and needed opposite answers.

## What was chosen

Everything missing is a [gap](../crates/protocol/src/sums/gaps.rs): a cause and a stretch of ticks, sent with every sum. Ticks were
chosen over a fraction of the window, since they stay the same while the window slides. They cost next to nothing in later
reports, and serve a rule with several windows.

| Change | What it gains by itself |
|---|---|
| Gaps have an extent | A doubt about silent keys lies before the window, so it no longer withholds pages |
| A refused gap is reported from its first refusal, and *grows* only once the site is sure | A 3 s window cannot drain and resolve its page in the lease that a full disk takes to be called blocked |
| Fields are declared `required` | `absences.rs`, of 120 lines, replaces `presence.rs` and `renames.rs`. It needs no checkpoint of its own, since the log has all that it reads |
| Sums after an edit are of whole ticks | No skewed sample is judged. `keeps_rough_numbers` is gone |
| Each keyed pane has its first batch | A cut names the batches that it adds up. Keyed rules no longer choose among generations |
| A full table has a reserve for named keys | Traffic that moves to a full site is still seen |

**When a gap counts.** A gap that does not grow changes nothing while a rule is calm, so it can be reported on slight evidence: five
records without a field, one tick that is mostly late, one refused batch. It gets no report of its own, and travels with the
next sums. Otherwise a site with two shippers of different logs would speak at every other beat. If the cause does not last, the
gap is withdrawn.

**A single batch.** "Thirty records over a second" leaves a rule SAFE after one batch of a million records that all lack
its field. "Thirty records, and a second without the field" makes a rule flap whenever a shipper of another log sends a batch. So
one batch counts only if the window has no record with the field.

## Where the plan was not followed

**Records without a key are still judged over the whole fleet.** The first version let `required` replace that too, with one
keyless record enough at a site whose window had no key. Tests of the backtest and the simulator showed the first fault below, and reading the second:

- A site that is idle apart from a health check made the rule UNCERTAIN, although every other site had keys.
- If only the failing requests lack the key, under `where = "status >= 500"`, the good ones end every run. The rule was SAFE with no group at all.

A threshold at one site cannot serve both. So a keyed rule is also not SAFE while records pass its `where` and none, at any site, has a key.

**An edit of `where` still leaves a doubt about silent keys.** The plan was that new sums know the keys in the part that they cover, and
no more. With a window of an hour and a log of 15 minutes, a customer whose last record came 20 minutes before the edit would then be SAFE
for good while silent. To take over all the old keys is worse: after `where = "plan == 'paid'"`, every free customer would page.
The doubt did harm only because it withheld pages, which it no longer does. While it lasts, the leader keeps the keys that have alerts.

## The reserve

| Option | Why not |
|---|---|
| The site counts the records that it turns away, for each key | That is a larger table, and a larger flood fills it |
| The leader names a key once a site has turned it away | The key has then lost records, and is unknown there for a whole window |
| A set of hashes in each order | Orders are repeated, and it would be 400 kB at 100,000 keys. Made-up keys could be chosen to match it |
| **A key that has a directive has room** | Chosen. It needs no new message, and names already have quotas |

The leader gives directives to more keys only while some site is full, so a healthy fleet pays nothing. Two cases are left, in which the key is
turned away and UNCERTAIN: it comes within a round of the table's filling, or a restart reads its first records from the log before a
checkpoint has its slot. The backtest seals its windows before it runs any protocol, so it has no reserve.

## What it costs

- A full table may hold twice `max_groups`.
- A fill that meets an inexact field reads the log again, once for each distinct tick at which its rules become exact.
- A rule with no key and a window longer than the log loses its older sums if a value is added to its category and any of them had "other".
  Panes are shared between rules, so they cannot be cut off for one.
- Checkpoints are in format 3. Format 2 is migrated as it is read, and is tested with two files that real sites wrote.
