# Validity belongs to a key

## The problem

A rule was served until the earliest of its keys' deadlines. So while a storm's keys were being cut or stored, a question about any other key got 503.

## The options

| Option | Outcome |
|---|---|
| Put the keys that are not settled into the view, as hashes or a filter | Dropped. In a storm that is megabytes in each heartbeat, on the link whose silence deposes the leader. A filter that is small enough stands for every key |
| Put a validity for each bucket of keys into the view | Dropped. A storm of 100,000 keys touches every bucket that a view has room for |
| **Ask the leader about the one key** | Built. It changes no message between nodes. A replica asks only while it cannot serve the rule, and the leader takes 32 such questions at a time |

## What it gains by itself

The stories in `key_leases.rs` have three sites and a storm of 1,500 keys. They ask for a calm key, an unknown one and one that fires, ten times a second.

| The storm is slow to be | Without | With |
|---|---|---|
| stored, over many commits | no answer for over 5 s of 12 | always an answer |
| cut, with the 3 s deadline | no answer for 10 s of 12 | none for 8.5 s |
| cut, with a long `for` | | at least 9 s more of answers |

The first guess was that settled keys would be served all through a long round. They are not. While the leader is at one tick it enters no later statements, so it knows nothing newer of any key, and the gain is that one round.
More would take a book that can be read at two ticks, or [a look at the updates that wait](takeovers-and-restarts-at-the-target.md#a-key-is-served-through-a-long-round). A single commit that takes seconds is a stalled store, and ends every lease, as before.

**On real processes the gain is that one round.** Three sites and three coordinators shared four cores, with a test build. 600,000 new keys crossed at once, under a rule with the 3 s deadline, and two replicas were polled ten times a second.
In one run the rule had no answer for 9.4 s, and a calm key and one that fired had none for 7.7 s. A key of the storm was last SAFE 2.1 s after its crossing. The release build of `b222729a` had no answer of any kind for 6.9 s.
The other way to do better is to ask every site for that key's sums, as `…/group/value` does. That needs no book, but costs a message from each site for each question. It was not built.

Only `GET /v1/rules/NAME/group` uses these leases. The rule's own status, its lists and new streams still wait for every key.

## Checks

The simulator copies the leader every 200 ms while a rule has no status. After the run, the checker asks those copies about each key for which some answer was forbidden just then.
