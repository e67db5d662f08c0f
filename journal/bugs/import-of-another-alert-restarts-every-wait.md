# Importing one more alert can restart every wait

**Open.** Found by a tester of the connectors. Its script is `import_of_another_alert_restarts_every_wait`.

**How it showed.** A page came a whole `for` late.

**The cause.** The default of `__name__` is the commonest metric, and every rule reads that field.

**A fix to try.** Keep a rule's sums when a default changes in a way that none of its tests can see.

**What was tried.** No code. The guide promises that default, so it cannot just go.

**The test** is `further_alerts_change_no_field_of_the_earlier_ones`, which is expected to fail.
