# An outside check of 0.3.0

A tester who wrote none of the product listed [its promises](../checks/promises.md) again, and wrote two more checks on real processes.
`handovers.py` tries takeovers beside absent sites, and a lone site that becomes a pair. `newcomers.py` tries the upgrade from 0.2.0, and the secret of distinct counts.
