# Importing one more alert could restart every wait

**Fixed** by [the import's redesign](../import-of-vectors.md): there is no commonest metric. The rest of this file is about the earlier, partial fix. Found by a tester of the connectors. Its script is `import_of_another_alert_restarts_every_wait`.

**How it showed.** A page came a whole `for` late.

**The cause.** The default of `__name__` was the commonest metric, even a tie changed that, and every rule reads the field.

**The fix.** The default is constant. Only the rules on the commonest metric say that they take records with no name, and a tie goes to the first. `--log-metric` settles the choice.

**What is left.** Without that flag, a metric that becomes the commonest takes those records over. The rules on it and on the former one then change, and their waits restart.
Dropping the default would mend that, but the guide promises it, and rules that are fed from logs would go blind.

**The test** is `further_alerts_change_neither_the_fields_nor_the_earlier_rules`.

**The cost.** The first import after the upgrade edits every rule, and [must cover all namespaces at once](new-import-is-refused-beside-an-old-one.md).

`alerts_on_a_new_commonest_metric_change_no_earlier_rule` shows what is left, and is expected to fail.
