# A storm's keys side by side, and updates in parts

## The problem

[The last run at the target](where-the-time-goes.md) left two things to the ledger. One thread of the leader spent 15 µs on each key of a storm, so a million keys took 14 to 16 s to reach the event stream.
And the leader held 11.9 GiB for 59 million statements, read a site's first frame in one step, and filled a mirror at 250,000 statements a second.

The plan was to keep a storm in columns, to direct a site with one bitmap, and to hold each statement once. **None of the three was built**, and the goals of 5 s, 3 s at 800 sites and 4 GiB are missed. The reasons are below.

## What the profile showed

With a million keys at four sites, on four busy cores, the driver of `b222729a` worked for 15.9 s. No part had more than an eighth of that: page faults 1.85 s, copying 1.0 s, reading names 0.85 s and the survey 0.8 s.
Every key passes through about ten stages, so columns in one of them would have gained a few percent. Three things did stand out:

- No key depends on another in the survey, the kernel or publishing, but one thread did all three.
- Each replica copied nearly every leaf of its tables for each commit, since a commit's keys came in no order.
- At a takeover no stream went on from the mirror, as a frame or a snapshot of over 131,072 statements was not mirrored.

## What was built

| Change | Commit | What it is for |
|---|---|---|
| Workers survey, judge and publish keys side by side. The driver only keeps the indexes | `cd374bcd` | The time to the first decision |
| Over 32,768 changes are published in the order of the store's tables | `cd374bcd` | A commit touches a few leaves |
| A direction is split by a search, and not by copying all of it for each piece | `cd374bcd` | The steps that direct |
| A site sends a large update in parts, none of which counts until the last | `ceaa1bae` | A cold start's steps, and a mirror that keeps up with a storm |
| A snapshot has each statement once, and up to 524,288 of them | `ceaa1bae` | A mirror fills with under 15 bytes a statement, by calculation 2.7 times fewer |
| A new leader stores nothing of calm keys that were only UNCERTAIN for a missing site | `ceaa1bae` | A takeover with a backlog |
| A slow rule is served for one more round if floors prove all its firing keys | `ceaa1bae` | [The promise to settled keys](bugs/keyed-rules-fall-behind-at-the-target.md) |
| By default the history also keeps all of the last 10 s | `ceaa1bae` | A client would fall out of a history of 100,000 changes while it reads a faster storm |
| Many names are sorted and packed as digits | `97c7e40c` | Names took 2.5 µs each to read. Short ones now also take 17 to 72% fewer bytes |
| The other name in a shared bucket is asked for ahead | `97c7e40c` | 7,350 such buckets among a million keys cost a step and a second survey |
| Tables and vectors keep less room spare | `97c7e40c` | Memory |

The changes were timed by commit at best, and not one by one. Each row of the table below belongs mostly to one or two of them.

## Figures

`python3 checks/mass_change.py FOLDER --keys 1000000 --no-pages` ran three times for each build, in turn, on 32 quiet cores. No key was wrong in any run. The second build is the first two commits.

| Seconds | `b222729a` | `ceaa1bae` |
|---|--:|--:|
| The last key is in the stream | 14.5, 12.8, 14.5 | **10.2, 11.9, 9.7** |
| The first is decided, after the cut | 7.8, 7.5, 8.0 | 6.3, 6.9, 6.2 |
| From the first decision to the last | 5.5, 3.8, 4.2 | 3.3, 3.5, 2.9 |
| A new key of that rule is in the stream | 6.3, 4.6, 5.1 | 3.6, 3.7, 3.2 |
| The rule has no status, in the storm | 11.2, 9.1, 10.3 | 7.0, 7.9, 6.5 |
| … at a takeover while all keys fire | 8.8, 9.5, 9.7 | **3.8, 3.6, 3.5** |
| … while all recover | 8.3, 5.4, 5.5 | **7.6, 8.0, 7.8** |
| The last recovery is in the stream | 6.9, 6.8, 7.7 | 7.3, 6.7, 6.3 |

At the takeover all four streams went on from the mirror, where none had, and no change was stored again. The longer silence in a recovery was not traced.

**At `97c7e40c`**, which has other changes to the leader too, each of these ran once on 32 cores:

- The million keys were out after **13.1 s**, and a new key after 6.3 s. The first was decided 6.7 s after the cut, and the last 6.2 s later. That run was ended before its check of every key.
- With `--keys 300000 --kill-in-storm`, a new key was at both receivers after **2.8 s**, and the last key in the stream after 4.7 s. No key was wrong.
- A standby that was killed had 95% of 1.6 million statements from 16 sites again after **2.0 s**, its start included. That is 760,000 a second, with no delay between the processes.

That commit alone was then timed against its parent, with only the storm of a million keys and no check of their values, twice each. The first key was in the stream after 6.9 and 6.9 s, against 9.1 and 8.1.
The last was after **10.7 and 10.2 s**, against 15.3 and 11.4. So runs of one build differ by 3 s or more, which was not traced.

**A cold start.** In `a_cold_start_takes_no_more_in_one_step_for_ten_times_the_keys`, ten times the keys took ten times the statements in one step, and now take under twice as many.

**Memory hardly moved.** This tape was made and played once with each build, the newer one a test build. The leader's peak went from 205 to 201 MiB, its longest step from 64 to 45 ms, and the traffic stayed the same.

    safezone-lab long-tail --seconds 337 --seed 4711 --sample 12 | safezone-lab backtest --cells - --sites 800 --step 1s \
        --statistic mean --above 0.05 --min-records 1000 --window 5m --for 1m --tape FILE
    safezone-lab bench-tape FILE

## Options that were not built, and wrong guesses

- **Holding a statement once.** Of 236 MiB that a leader had live for 1.25 million statements, the codecs' copies were 52 and the book's 36. The directed buckets were 27, the codecs' chances 33, and frames and buffers 31.
  One copy would spare about 15%. But a frame's statements are coded against the last ones before they may count, so the book would need an overlay, and the codec a second cache miss for each.
  4 GiB for 59 million are 73 bytes a statement, and what would be left after that change is already about 63 without any overhead.
- **That less spare room would save a fifth.** It saved 2% of the peak on that tape.
- **One bitmap for a direction.** 100,000 keys at 100 sites are 10 million directives. They took the leader about 0.5 µs each on busy cores, and each standby 0.35 µs, spread evenly over coding, decoding and the book.
  At 800 sites that is about 40 s of processor time and 110 MB. A bitmap on the wire would spare only the coding, which is about a fifth. To gain more, a direction has to be one object that all sites' streams, the book and the mirror share.
- **Having sites push every key during a storm.** That spares the directions, but no round trip and none of the work for each key.
- **Packing all sorted names.** Names of 223 random letters and a number took about 8% more bytes, by calculation, since every digit takes as many bits. `a_storm_of_long_names_fires_in_time_across_a_takeover` caught it, and such names are now not packed.
- **Serving a rule all through a long round.** That needs the book at two ticks at once.

## What stands in the way

Of the 5 s, a crossing waits 0.75 s for its beat on average. Storing a million changes takes about 2 s, one commit after another, and a replica needs about 2.5 s on one thread to write the stream's text. Those two overlap.
So the sites and the leader would have about 1.5 s until the first decision, and they take 6. The driver alone still spends 2 to 3 µs on each key, to name, queue and number it.

A site that goes missing while a million keys have alerts has its last word taken down in one step of over a second. On four overloaded cores, that made other sites seem missing in turn.

During an upgrade, a standby of the last release cannot read a new leader's snapshots or packed names. A takeover by it is one with no mirror.

## Tests that changed

- `a_frame_that_would_keep_a_standby_from_its_pings_is_not_mirrored` became `an_update_that_would_keep_a_standby_from_its_pings_is_mirrored_in_parts`, since a site no longer sends such a frame.
- In `settled_keys_are_served_from_the_round_in_which_the_keys_of_a_storm_are_being_cut`, the slow rule's own lease now covers some moments that only answers by key did. It asserts that some answers are still by key, and that the silences are no more than before.
- The cold start's story above and `a_key_that_goes_on_firing_is_served_while_the_keys_of_a_storm_are_being_cut` are no longer expected to fail.
