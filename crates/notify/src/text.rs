//! How long a page's texts may be. A pager's service refuses a longer summary, and a storm repeats each text for every group.

/// A summary, which is also the most that PagerDuty takes, or a label that has a template.
pub(crate) const SUMMARY_BYTES: usize = 1024;

/// A formula, a `where`, a reason or a group's name within a summary, so that the rest of it is still there.
pub(crate) const PART_BYTES: usize = 200;

/// One of a rule's own annotations.
pub(crate) const ANNOTATION_BYTES: usize = 4096;

/// The text, or as much of it as fits in these `bytes` with `…` at its end.
pub(crate) fn clipped(text: impl Into<String>, bytes: usize) -> String {
    let mut text = text.into();
    if text.len() > bytes {
        text.truncate(text.floor_char_boundary(bytes - '…'.len_utf8()));
        text.push('…');
        text.shrink_to_fit();
    }
    text
}
