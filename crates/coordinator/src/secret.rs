//! Drawing the secret that keys the hashes of distinct counts.

use std::sync::LazyLock;

use safezone_rules::RuleSet;
use safezone_rules::distinct::Secret;

/// That of the `running` rules. If they have none, it is the one that this process has drawn, so that its queries and previews
/// agree with each other, and with the first distinct rule that it stores.
pub(crate) fn of_fleet(running: &RuleSet) -> Secret {
    static DRAWN: LazyLock<Secret> = LazyLock::new(|| Secret(rand::random()));
    running.secret().unwrap_or(*DRAWN)
}
