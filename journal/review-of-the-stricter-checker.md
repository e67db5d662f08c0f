# A review of the changes to the simulator's checker

Every change to `crates/checker` and to the simulator's excuses since `010f926` was read by someone who wrote none of them. Each was asked three things: whether it is no wider than its cause,
whether [the guarantees](../docs/guarantees.md) of `010f926` back it, and whether a falsified record still fails. The tests are in [`excuses.rs`](../crates/lab/src/sim/tests/excuses.rs) and
[`hand_overs.rs`](../crates/lab/src/sim/tests/hand_overs.rs), unless a row names another file.

## What was too wide

| Change | What it let through | Now | Test |
|---|---|---|---|
| A fault prolongs the doubt after a blind spell (`blind.rs`) | Any fault within a wait did so, even a site's silence of 0.1 s, and even when the value had long been back | Only a fault that comes while the doubt may last does, and not one that a wait of `for` must outlast | `a_brief_silence_does_not_prolong_the_doubt_after_a_blind_spell` |
| `unknown_past` is excused (`blind.rs`) | One loss of every coordinator excused it for the rest of the run. It had no falsified record | Only an alert that may have been across at its first finding after that loss is excused | `only_a_recent_loss_of_every_coordinator_excuses_an_unknown_past` |
| FIRING does not undo a partial finding that is back (`findings.rs`) | Under `resolve_on_partial` it does, and pages again. Such a finding also made the checker forget the alert's cut, so that a SAFE on an older one passed | Both fail | `a_partial_finding_that_is_back_hides_no_cut_that_is_out_of_order` |
| Lateness under loss is counted key by key (`loss.rs`) | One run with 5,000 keys in time hid twenty late runs, and the test that forbade this had been removed | The limit holds under both counts, and that test is back | `one_run_with_many_keys_in_time_does_not_hide_the_others`, in `loss.rs` |
| The guarantees dropped the exception for the cut of a key with no room | The checker still left those cuts unjudged | Their batches and values are judged. Their waits are not, since the ledger does not show which site had room | `the_partial_finding_of_a_key_that_may_have_had_no_room_has_a_true_value` |

The first three tests were seen to fail on the checker as it was before the review.

The plan `restarted-site-waits-for-the-next-beat` had been given another seed by `--unmark`. It has its own again, and passes. The one that fails is `restarted-site-is-whole-only-at-the-next-beat`.

## What stands

| Change | Why |
|---|---|
| `wait_goes_on`, and waits that go on through edits (`served.rs`) | They only bring deadlines forward. A fault of the store or the coordinators, or one in a wait's first 3 s (two leases for a slow rule), still restarts the deadline, as the guarantees allow |
| A region that is left to a site on leave (`blind.rs`) | It holds only while every site of the region is out of the fleet or moving, when nothing is due of the region anyway. It excuses only UNCERTAIN |
| An alert fires on behind a partial finding (`blind.rs`) | Only SAFE ends an alert's firing, and the excuse still needs a value that is across |
| A group with no value goes on firing (`sides.rs`) | It forbids a recovery that used to pass. One with too few records must still recover, which `a_group_with_no_value_is_back_only_if_it_has_too_few_records` now shows |
| No page is owed over no site (`timeline.rs`) | It holds only while all of a rule's sites are away. By itself it allowed such a page too, which `findings.rs` now refuses. `a_count_over_no_site_is_not_across` shows that |
| A blind recovery is held to the `keep_firing_for` of its time (`waits.rs`) | It takes the shorter of two only while the edit is on its way |
| The lease runs from a clone's last message (`leases.rs`) | The guarantees say that such a clone looks like a restart. It needs the site to stay away, and the loss not to have been named |
| The doubt runs from a new log id (`reach.rs`) | The guarantees say so. Only a new id within a lease and 2 s of the return counts |
| A report's framing counts against its bound (`blind.rs`) | It is 96 bytes |
| `excuse_lone_start`, and a standby that starts without the store | Both excuse less than they did. A lone start is excused only on a store that knows no site, or with a wrong clock |
| `ReportsFit` | It is a new check. It passes over a site that sends a huge caveat at any time of the run |

## A second review

Someone else, who wrote none of the product either, then read what the reviewers had changed, beside the judges of `010f926`.

| Change | As strict as `010f926`? |
|---|---|
| Cuts in order, lateness under loss, `ReportsFit` | Stricter. Each check of `010f926` is still made |
| The cut of a key with no room | Stricter, since it was not judged at all. But it still passed a finding that was across at a value that was not. Now it does so only under a wait. `the_partial_finding_of_a_key_that_may_have_had_no_room_is_on_its_true_side` failed before that |
| A finding over no site | It demands the opposite: `010f926` owed that page, and now it is forbidden. That follows [the fix](bugs/healing-links-page.md), and both sides are checked |
| A fault prolongs the doubt after a blind spell | **Looser**, but no wider than the guarantees of `010f926`, which let such a fault break a wait |
| `unknown_past` is excused | **Looser, and wider than those guarantees.** It is excused after any loss of every coordinator, even on a store that lost nothing. `010f926` owed SAFE and pending 3 s after such an outage. It is [the cost of a fix](bugs/restore-resolves-a-firing-page.md), and only ever UNCERTAIN in place of SAFE |
| The five narrowings in `checks/judge_operations.py` | Each is narrower than what it replaced, and its falsehood is caught. That file is newer than `010f926`. One gap was left: a rule that no replica ever answered for had no span between two answers, and passed. It now fails |
| The zones test multiplies by four | As strict about a margin's shape: a constant term or a wrong degree shows at least as much at four as at three, under the same tolerance. It no longer tests rounding, which a margin never promised to scale. The tests of superadditivity and soundness, whose shares are arbitrary, still do. This is from reading |

One looseness is left in `checks/owed.py`: after a lost store it excuses UNCERTAIN for every alert of a rule until its `for` is over, and not only for those that are across.

## A review of the changes to the outside check

Someone who wrote none of them read these.

| Change | Verdict |
|---|---|
| `store_behind` is owed in place of SAFE while an edit is lost | **It stands.** The old judges demanded a SAFE that must not be said. The span comes from the record's edits, backups and losses, and from no status. Within it SAFE now fails, and FIRING and its pages are owed as before. Outside it `store_behind` fails. Nine falsified records cover that. No seed, fault or load has changed. The only new action is the runbook's mend, without which the rest of a trial could not be judged |
| A new rule is not judged while an edit is lost | It cannot be decided then, and its ticket is owed. But the edit no longer had to succeed either, which was wider than that cause. It must again, and `a_lost_edit_makes_another_fail` is caught |
| A key that returns to a flooded site may be in doubt | It is an exception that the guarantees of `010f926` had. It needs a whole window's silence at a site, and a key that never left still fails |
| A trial begins with its first batch | It drops only the time in which nothing had been sent |
| Python's collector is off | It changes no judge, and clients stall less. A long run takes more memory |
| A grouped rule's own cut, and a rule that is never answered for | Both are new checks, with falsified records |
| The plan `90101906` runs under seven timings | Stricter: it had three, with the same seed, and was allowed to be late |

The falsified record of a store that lost no edit kept the administrator's mends, which proved the later losses again, so it was missed on one record. It now drops them too.
One older looseness is left: `each_group_and_partial_finding_is_paged` judges nothing after a trial's first lost store, so its falsified record is missed when such a trial is run alone.

`1269b025` had a second reader. Both of its changes only narrow an excuse, and each has a record that must fail. `76a9b6d7` had one too: 104 is the number of lines that its test writes.
