# Rare runs in which statuses were late

**Fixed.** A sweep found three. Each has since been traced, and has a file of its own.

Found by a sweep of the simulator.

- Seed 880010161: [a lone coordinator whose clock steps back](lone-coordinator-whose-clock-steps-back.md).
- Seed 880001177: [links that heal delay a partial finding](healing-links-delay-a-partial-finding.md).
- Seed 880004693: [a key is doubted for another region](key-is-doubted-for-another-region.md).
