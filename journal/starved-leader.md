# A starved leader gives way

## The problem

A leader that gets a twentieth of a core still sends its heartbeats, which take next to no time. So no standby stood, and its rules had no status for as long as it was starved.

## The options

| Option | Outcome |
|---|---|
| Standbys stand when the leader's view lacks a rule for some seconds | Dropped. A storm or a cold start looks the same from there, and a takeover then adds to the work. That is how storms once deposed leaders |
| The leader stops its heartbeat when a rule has no status | Dropped for the same reason |
| Read the kernel's pressure figures, or the run queue's | Dropped. They are Linux's alone, and miss a process that is stopped and continued |
| **Compare the processor time that the process got with the time for which it had a step due** | Built. An overloaded leader has at least a core, and a starved one under half |

It gives way only if some rule also has no status. The holds of 20 s are for the case in which all coordinators are starved, as on one machine.
Without them, `coordinators_that_are_all_starved_do_not_pass_the_lead_around` fails.

## What it does not cover

A leader that waits for a disk or for memory looks starved too, which is as it should be. One that has half a core or more and needs eight does not, and stays.
The simulator does not starve a coordinator, so only the stories in `starvation.rs` and a benchmark on real processes have tried this.
