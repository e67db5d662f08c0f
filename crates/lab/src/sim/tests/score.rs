//! The score against the whole truth names each way in which a page can fail on-call.

use super::incidents::{BY, ERRORS, end_at, story};
use crate::promises::{self, Mark, Page};

#[test]
fn each_fault_of_a_page_gets_its_mark() {
    let record = story(ERRORS, BY[1], &[(0, 40..70)], &[end_at(130)]);
    let [opens, ends] = <[Page; 2]>::try_from(record.pages.clone().unwrap()).unwrap();
    let page = |id: &str, from: u64, until: u64| {
        [(&opens, from), (&ends, until)].map(|(page, second)| {
            let mut page = Page { at_ms: record.from_ms + 1000 * (second - 33), ..page.clone() };
            page.labels.insert("incident".into(), id.into());
            page
        })
    };
    let marks = |pages: &[[Page; 2]]| {
        let record = promises::Record { pages: Some(pages.concat()), ..record.clone() };
        let score = promises::score(&record, record.ledger.clone());
        assert_eq!(score.counts[&Mark::Incident], 1);
        Vec::from_iter(score.examples.into_keys())
    };
    assert_eq!(marks(&[[opens.clone(), ends.clone()]]), []);
    assert_eq!(marks(&[]), [Mark::Missed]);
    assert_eq!(marks(&[page("1", 60, 76)]), [Mark::Late]);
    assert_eq!(marks(&[page("1", 46, 60)]), [Mark::Early]);
    assert_eq!(marks(&[page("1", 46, 55), page("2", 60, 76)]), [Mark::Repeated, Mark::Early]);
    assert_eq!(marks(&[page("1", 46, 120)]), [Mark::Stuck]);
    assert_eq!(marks(&[page("1", 46, 76), page("2", 100, 102)]), [Mark::False]);
}
