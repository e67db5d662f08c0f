# The wire format

## Two problems

**An upgrade was an outage.** The message types derived serde, so moving a field changed the bytes, and the greeting refused any
version but its own.

**Near a limit we cost a fifth more than push.** There every site sends its sums at every beat, as push does, in 1.02 times as many
messages. But a report on `hover-correlation` took 57.5 bytes where push's took 29.6. The rest was some thirty fields that had not
changed, at a byte each. The aim is at most 1.05 times push's wire bytes on any trace.

## Options

| Option | Result |
|---|---|
| Mirror types with serde or Protocol Buffers, and conversions | Not built. A field still takes a byte or more, or needs its own presence logic, and every type is written three times |
| A byte for a shape that repeats ([f2769bd](prometheus-rival.md#a-tighter-wire-format)) | 5% on `many-rules` when it was tried. One changed field spoils the shape |
| An adaptive arithmetic coder | Not built. It could save at most the four bytes that are left, and a few hostile bytes could stand for any number of items |
| **A schema that lists each type's fields, and bits** | Chosen |

[`wire/schema.rs`](../crates/protocol/src/wire/schema.rs) names each field once, with the series that predicts it. A number is predicted
as the last one, as the last step again (ticks, positions, report numbers), or at its last distance from another (a sample's tick from the
report's). Only the error is sent, in an exponential-Golomb code whose order follows the earlier errors. That makes presence bits
unnecessary, since a right prediction takes one bit. A routine report takes 4 bytes besides its sums, where push's takes 6. An ask takes 4
bytes and an acknowledgement 1.

## What it earns

Wire bytes per site per second, from `safezone-lab backtest --sites 40 --coordinators 3 --scenario NAME`. Each packet is charged 126 bytes,
which is 86 of the figure in a hover. The two versions were measured at cdc28e5, and "before" just ahead of 1126301.

| Scenario | Push | Before | Version 3 | Version 4 |
|---|---|---|---|---|
| `hover-correlation` | 103.7 | 125.4 | 106.6 | 104.2 |
| `hover-entropy` | 122.5 | 145.9 | 126.8 | 118.9 |
| `square-wave-correlation` | 103.8 | 123.8 | 105.0 | 102.5 |
| `square-wave-entropy` | 122.6 | 143.8 | 125.2 | 117.4 |
| `calm-correlation` | 103.6 | 18.3 | 15.6 | 15.6 |
| `calm-entropy` | 123.0 | 18.3 | 15.6 | 15.7 |
| `many-calm` | 1,135.6 | 41.1 | 33.2 | 34.1 |
| `many-rules` | 1,135.6 | | 160.8 | 151.4 |
| `many-rules --for 1m` | 219.5 | 53.9 | 44.6 | 44.8 |

**Push was not given version 4's code for sums**, and would gain from it too. Version 3 writes sums just as push does, so that column
is the fair comparison: at worst 1.035 times push. Version 4 is at worst 1.005 times. Push has since been given
[a shorter code than either](fair-push.md), and that aim is now missed.

Version 4 is slightly worse on calm traces. The likely cause is that sums are sent there so seldom that their widths are never learnt.

`many-rules` has no "before", because other changes between the two commits cut it by far more. With nothing else changed, the new format
took it from 919 to 560. At 800 sites it then cost 160.8.

## Smaller trials

- **Sending once a sum that several rules share**, by predicting that two sums that were equal will move alike. It took `many-rules` from 560
  to 528, and `many-calm` from 34.7 to 34.6. It needed a map lookup for every sum at both ends, and was dropped.
- **Rounding slopes, trends and slack to 16 bits** took `many-calm` from 34.6 to 34.2, with the same rate of messages. It is five lines, and stays.
  A floor's level is not rounded, since the gap under a margin can be much less than 0.4% of that margin.
- **Second differences of sums** were not tried. A window's change is mostly noise, whose variance they would double.

## Versions

The dialer names its newest version and the listener answers with the lower of that and its own. A standby decodes what it relays and encodes
it again, so each link has its own version. Golden files pin the bytes of both versions for every field and variant.

Version 3 was never released alone. It ships so that two formats really differ, and the upgrade can be tested before anyone needs it.
`a_rolling_upgrade_between_two_wire_versions_breaks_no_promise` restarts three coordinators and four sites, one at a time, under load, while a value
crosses every 10 s. Its first run had no UNCERTAIN spell, and five alerts within 1.4 s. It does not test a version that adds a field, as there is none yet.

A keyed rule's section keeps its own encoding and is carried whole. Its types still derive their bytes, so only the golden files guard those.

## Hostile input

Every item takes at least a bit, so time is linear in a message's length. But a bit can stand for a sum of 16 bytes. So a message's lists may take
8 MiB, plus 16 bytes for each of its bytes, and a link remembers at most 65,536 numbers. The lists inside a keyed section are outside that budget:
each is bounded alone, and together they can take 128 times the message's size.
