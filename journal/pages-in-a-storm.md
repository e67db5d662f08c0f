# What a page costs in a storm

## The problem

In a storm the pager used more processor time than the leader. A quarter of it was the allocator's: each page had maps of strings, and each request was first built as a tree.
Checkpoints had each alert once more for every webhook.

## What each change gains

    cargo bench -p safezone-notify --bench storm -- 100000

One run each, on three cores of a busy machine. The first row shared them with a build, so its times are too long. The store takes 2 s to commit the storm.
The receiver answers at once, and its processor time is included.

| | Alertmanager: the last after | Processor | Memory | Notes | Batches: the last after | Processor | Notes |
|---|--:|--:|--:|--:|--:|--:|--:|
| `9437cffb` | 7.8 s | 7.2 s | 584 MiB | 217 MiB | 5.2 s | 6.0 s | 342 MiB |
| + JSON without a tree (`8e1e7886`) | 3.8 s | 5.8 s | 514 MiB | 244 MiB | 2.9 s | 5.2 s | 454 MiB |
| + packed labels with their hash (`006b8c11`) | 2.7 s | 4.6 s | 398 MiB | 343 MiB | 2.7 s | 4.4 s | 403 MiB |
| + fewer and smaller checkpoints (`ef490e0d`) | 2.4 s | 3.3 s | 265 MiB | 127 MiB | 2.8 s | 3.0 s | 195 MiB |

A faster pager wrote more notes, since it kept up and so took each commit for the storm's end. The last row mends that. It also saves each alert once, rewords a storm only when its new pages have left,
and records a backlog's deliveries every 50 ms. Those were not timed apart. A real Alertmanager had the storm after 13.1 s at first, and 8.6 s at last, in which it used 11 s of processor time itself.

Three runs of each build on 32 cores lost their output to a broken set-up. In one of the last build's, and in all of the first's, the command took 70 s, the limit for its storms of 700,000. That is not explained.

## A new incident in a storm

It went only past pages of which over 100 had changed in one commit. So it waited in four cases.

| It waited | Now |
|---|---|
| Behind a backlog that had grown a few keys at a time | Any 100 waiting pages are a backlog |
| Behind 200 earlier new incidents | The newest go first, in every second request |
| If its commit also had recoveries or restatements | Only openings with the same cut are counted with it |
| For a checkpoint, if a storm followed before it was saved | It stays in the recent note |

A resolution waited behind all else of its rule, by up to 100 s, even if its page had gone past. Now that of a page which the receiver holds takes the urgent turn when no new incident wants it.
A mass recovery still waits.

## What was not done

- **Several requests at once to a plain webhook.** Receivers were promised one at a time, and batches exist for those that can take more.
- **Saving a storm in segments.** Checkpoints would then be rare, and a new leader could load the newest pages first. They are still whole, and JSON.
