# An import during an upgrade cuts off the old nodes

**Open.** Found by a tester of the connectors' fixes, and caused by abeabd31. Its script is `import_during_an_upgrade_cuts_off_old_sites`.

**How it showed.** Sites of ff81bee6 were missing for every rule, and such a standby answered 503.

**The cause.** They cannot compile `lines`.

**What was weighed.** Nothing that they can compile tells absent series from still ones. Refusing the edit needs each node's release, which the links do not carry, and would miss nodes that are away. The upgrade steps say to finish the upgrade first.

No test shows it.
