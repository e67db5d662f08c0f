# Input that is flawed, late or refused

The promises are about the records that a site acknowledges. At 25d0f9c they all held, and the status was still SAFE over
crossings, because of the records that a site did not take, or should not have. Each case was shown on real processes by a
script, which was run again on the static binary of the work that ended in 61a9cfd.

| What happened | 25d0f9c | After |
|---|---|---|
| Half of all requests fail, and nginx logs two upstream times for each | SAFE | FIRING |
| A shipper is stuck for 18 s, and every request of the last 7 s is slow (6 s window) | SAFE for 5.9 s | 0 s |
| `tail` feeds a site that has room for 30 keys | 149 of 600 lines taken, ready and SAFE | 600, with 1 key |
| Two uploads stop just short of their end | 429 for all others, for the whole 40 s | 200 for all |
| Two Arrow bodies of 114 kB | no answer for 20 s, 45 s of processor time | 0.09 s |
| An audit with a rule file of 14,000 fields | the site died at its cap of 6 GiB | 400, and 13 MiB |

## An unreadable field

Rejecting the record had seemed the strict choice. But bad fields are not spread evenly: nginx writes a list exactly when an
upstream has failed, so the rejected records were the errors. Now the field is absent and counted.

The first idea for lists was to add them all up. That gives 702 for the statuses `502, 200`. Taking the last suits statuses, and
hides the time that was lost on the first upstream. A setting for each field would be one more thing to get wrong. nginx always
writes times with a point and statuses without, so the text decides: times are added, and of the rest the last is taken.

## Late records

- **Count each record in the tick of its own time.** Sealed ticks would change, and every proof and cut rests on their not changing.
- **Drop old lines in `tail`.** Other shippers would not be helped, and the coordinators would never hear of the loss.
- **Have the site answer them as late.** Chosen. The time is decoded as one more column, which is taken off before the batch is
  logged, so it works alike for every format.

A setting that is off by default would have left the fault in every first installation. So `tail` asks for a default: the shortest
window, which the record would have left by then anyway. A field that merely happens to be called `time` often holds a duration, so a
number under 10⁹ is never a time.

The site's processor time for each NDJSON record of about 110 bytes, in three runs of three million, on a busy machine:

| Time field | ns |
|---|--:|
| not read | 230 to 240 |
| Unix seconds | 250 to 257 |
| RFC 3339 | 297 to 313 |
| `04/Jan/2027:18:50:08 +0000` | 353 to 367 |

At 150,000 records a second the dearest is 0.02 core more, so nothing is cached.

## A site that takes nothing

Silence cannot be a reason for UNCERTAIN: a small site is quiet at night. Refusals can, since the site then knows that records
exist and that it lacks them. So a lease of refusals with no batch taken is a caveat on every rule. Input that has merely stopped, and the
counts of flawed records, ride on the reports that are sent anyway, as differences: four bytes a report while nothing is wrong.

The caveat also ends a lease after the last refusal. Waiting for a batch to be taken would be stricter, but the site fails
`/readyz` meanwhile, and a load balancer would never send it one.

**Slow uploads.** A least rate alone does not help: the two stalled uploads had sent 32 MiB each in their first moment. Keeping
a part of the memory for small bodies only moves the attack to small bodies. So when memory is short, the oldest upload
is cut off, if it has run for a second and the one in need has not. The least rate is there too, but to free connections.

**Keys.** A full table could forget its oldest keys, but a repeat must add nothing for a whole window. The cause was that `tail` made about nine
keys a second. It now numbers its batches under one key, as Kafka's producers do. A plain key is a stream of one batch, so there is
one table and the log's form of a key is unchanged. Shippers that cannot number their batches can still fill the table
under a window of many days. The site then refuses, and says so.

## Bounds that had been missed

- Each Arrow dictionary was bounded, and not their number. Reading on from there showed that the metadata's verifier also allowed
  2 GiB of work for each message. That is now 16 times the message's size. No body was built to show this second one.
- An audit ran whatever rule file it was given. Bounding the fields would have left every other way of making a file costly, so a
  site now audits only by files that it has run. It knows them by SHA-256, as the protocol's digest is not proof against forgery.
