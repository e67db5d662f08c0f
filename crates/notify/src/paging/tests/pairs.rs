//! The ticket of a pair that is down to one member.

use safezone_protocol::pair::{Disk, InSyncSet, MemberId};

use super::*;

#[test]
fn a_pair_has_a_ticket_while_it_stays_down_to_one_and_none_for_a_quick_restart() {
    let [a, b] = [MemberId::A, MemberId::B].map(|member| Disk { member, id: 1 });
    let (alone, both) =
        (Some(InSyncSet::first(a)), Some(InSyncSet { standby: Some(b), ..InSyncSet::first(a) }));
    let mut story = Story::new("");
    for (second, set) in [(0, both), (1, alone), (3, both), (10, alone)] {
        story.oslo.pair = set;
        story.expect(second, "", &[]);
    }
    story.expect(15, "", &["+SafezonePairDownToOne oslo"]);
    story.oslo.pair = both;
    story.expect(16, "", &[]);
    story.expect(20, "", &["-SafezonePairDownToOne oslo"]);
}
