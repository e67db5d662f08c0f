# Each scope has a stored status, and replicas infer none

## The problem

A calm key has no change of its own: there are a million, and sites never mention them. So a replica worked out its status from the rule's last change, three lists in the read lease,
the fleet's former labels, the stored states and a search of the history. That was `served_rule.rs`, 446 lines, and a second place in which SAFE was decided. Four open bugs came from it:
[another region's cut](bugs/safe-names-another-regions-cut.md), [another region's reason](bugs/calm-key-keeps-a-stale-reason.md), [two statuses under one epoch](bugs/unwatched-key-keeps-its-epoch.md)
and [an epoch that went back](bugs/key-epoch-goes-back.md). Each question about a key also searched up to 100,000 changes under the copy's lock.

## The rule

The own change of a keyed rule carries one status for each scope, made by the kernel. A group has its own change if one is in force, and otherwise its scope's status.
A key's change is in force until another replaces it. If it is calm (a finding that is back, and no live incident), the rule's next change replaces it too.

The leader restates a rule when a scope's reason, the presence of its finding, or its list of unwatched keys changes; when a key turns SAFE in a scope that is in doubt; and after 1,000 calm changes.

## Options, weighed against the code and not built

- **A change with its own epoch for each scope.** It stores only what changed, and each cut has one tick. But calm keys are documented to carry their rule's epoch, and either the stream would gain events
  for half a group, or polls would give epochs that no stream has. The price of the choice made is about 60 bytes a scope in each of the rule's changes, and a `tick` on some sites of its cut.
- **Restating at every recovery.** Nothing calm would have to be kept. But among a million customers one recovers at every beat, and the rule's own history would be nothing else.
  The bound is 1,000 because each kept change may keep a record of its own in the store, with a cut and the marks of 800 sites.
- **Keeping a key's change for as long as it has a stored state.** A replica that starts after a sweep replays changes before the checkpoint that has their states, so it would drop an UNCERTAIN key and answer SAFE.
  The rule above reads nothing but changes.
- **Storing the lists of unwatched keys.** One takes up to 1 MiB, does not compress, and changes at every round of a flood. They stay in the read lease, and a replica waits for the lease that goes with the change.

## What went wrong on the way

A scope first counted as crowded as soon as a site's report said so. That is before the round closes, so the rule was restated as SAFE a moment before it became UNCERTAIN. Two stories caught it. It now goes by the round.

The stories had their own imitation of a replica, which called every key UNCERTAIN in a flood. One test leant on that: its keys had too few records to be across, and the real replica rightly said SAFE. They are now made to cross.

## Checked

`safezone-lab sim --seeds 0..400`: no wrong or late answer, among 807,706 about single groups.
