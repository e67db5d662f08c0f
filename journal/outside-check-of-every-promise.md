# The outside check of every promise

[checks/promises.md](../checks/promises.md) lists what is promised. This page has the runs that held the product against it.
