//! The stored form of a record, as Protocol Buffers messages.
//!
//! Every later release must read what this one stores. So a tag is never reused, and its meaning never changes.

use prost::Message;

#[derive(Clone, PartialEq, Message)]
pub struct Record {
    #[prost(string, tag = "1")]
    pub stamp: String,
    #[prost(uint64, tag = "2")]
    pub previous_epoch: u64,
    #[prost(message, repeated, tag = "3")]
    pub changes: Vec<Change>,
    /// Changes refer to these by index, so that any number of groups store a cut once.
    #[prost(message, repeated, tag = "4")]
    pub cuts: Vec<Cut>,
    /// The same for lists of missing sites.
    #[prost(message, repeated, tag = "5")]
    pub site_lists: Vec<SiteList>,
    #[prost(message, optional, tag = "6")]
    pub config: Option<Config>,
    #[prost(message, optional, tag = "7")]
    pub fleet: Option<Fleet>,
    #[prost(message, optional, tag = "8")]
    pub marks: Option<HighWaterMarks>,
    #[prost(message, repeated, tag = "9")]
    pub alerts: Vec<Alert>,
    #[prost(message, optional, tag = "10")]
    pub checkpoint: Option<CheckpointPart>,
    #[prost(message, optional, tag = "11")]
    pub edit: Option<Edit>,
    #[prost(message, optional, tag = "12")]
    pub lineage: Option<Lineage>,
    #[prost(uint64, tag = "13")]
    pub mended_in_term: u64,
    #[prost(message, repeated, tag = "30")]
    pub ended_incidents: Vec<EndedIncident>,
    /// Left out if it is the record's own term.
    #[prost(uint64, optional, tag = "31")]
    pub restated_in_term: Option<u64>,
    #[prost(string, optional, tag = "32")]
    pub follows: Option<String>,
    /// Rows of tables, as [`safezone_rules::table::Shard::text`] gives them.
    #[prost(string, repeated, tag = "40")]
    pub shards: Vec<String>,
    #[prost(message, optional, tag = "41")]
    pub manifest: Option<Manifest>,
    #[prost(bytes = "vec", optional, tag = "50")]
    pub last_sums: Option<Vec<u8>>,
}

/// One version of all the tables.
#[derive(Clone, PartialEq, Message)]
pub struct Manifest {
    /// It rises with each edit.
    #[prost(uint64, tag = "1")]
    pub version: u64,
    /// In the order of their names.
    #[prost(message, repeated, tag = "2")]
    pub tables: Vec<Table>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Table {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, repeated, tag = "2")]
    pub columns: Vec<String>,
    /// Their digests.
    #[prost(fixed64, repeated, tag = "3")]
    pub shards: Vec<u64>,
}

/// An incident that ends with no change to say so.
#[derive(Clone, PartialEq, Message)]
pub struct EndedIncident {
    #[prost(string, tag = "1")]
    pub rule: String,
    #[prost(message, repeated, tag = "2")]
    pub group: Vec<Label>,
    #[prost(message, required, tag = "3")]
    pub incident: Incident,
    #[prost(uint64, tag = "4")]
    pub at_unix_ms: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Lineage {
    #[prost(message, repeated, tag = "1")]
    pub editions: Vec<Edition>,
    #[prost(uint64, tag = "2")]
    pub known_before_tick: u64,
    #[prost(message, optional, tag = "3")]
    pub lost: Option<Edition>,
    #[prost(uint32, tag = "4")]
    pub lost_site: u32,
    /// Only read. A generation says this now.
    #[prost(bool, tag = "5")]
    pub has_unknown_past: bool,
    #[prost(uint64, tag = "6")]
    pub maintenance_from_tick: u64,
    #[prost(uint64, tag = "7")]
    pub maintenance_until_tick: u64,
    // Tags 8 and 11 are retired.
    #[prost(message, repeated, tag = "9")]
    pub skipped_epochs: Vec<Epochs>,
    /// Only read. Each entry is a site's word that the store was restored.
    #[prost(bytes = "vec", repeated, tag = "10")]
    pub recalled: Vec<Vec<u8>>,
    #[prost(btree_map = "fixed64, uint64", tag = "12")]
    pub watermarks: std::collections::BTreeMap<u64, u64>,
    #[prost(btree_map = "fixed64, uint64", tag = "13")]
    pub waits_through: std::collections::BTreeMap<u64, u64>,
    #[prost(message, optional, tag = "60")]
    pub generation: Option<super::lineage::StoredGeneration>,
    #[prost(uint64, repeated, tag = "95")]
    pub reading_edit_ticks: Vec<u64>,
    /// One for each of those ticks, or none at all.
    #[prost(message, repeated, tag = "96")]
    pub reading_edit_fields: Vec<super::lineage::FieldNames>,
    #[prost(message, repeated, tag = "100")]
    pub pairs: Vec<super::pairs::StoredSet>,
    #[prost(message, repeated, tag = "160")]
    pub judged_without: Vec<super::judged_without::StoredList>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Epochs {
    #[prost(uint64, tag = "1")]
    pub from: u64,
    #[prost(uint64, tag = "2")]
    pub until: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Edition {
    #[prost(uint64, tag = "1")]
    pub since_tick: u64,
    #[prost(fixed64, tag = "2")]
    pub digest: u64,
    #[prost(fixed32, tag = "3")]
    pub members: u32,
    #[prost(fixed32, tag = "4")]
    pub labels: u32,
}

#[derive(Clone, PartialEq, Message)]
pub struct Label {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub value: String,
}

/// With a `reason` it is UNCERTAIN, and its decision is the partial finding.
#[derive(Clone, PartialEq, Message)]
pub struct Change {
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    #[prost(string, tag = "2")]
    pub rule: String,
    #[prost(message, repeated, tag = "3")]
    pub group: Vec<Label>,
    #[prost(uint64, tag = "4")]
    pub rules_version: u64,
    #[prost(uint64, tag = "5")]
    pub at_unix_ms: u64,
    #[prost(bool, tag = "6")]
    pub is_firing: bool,
    #[prost(message, optional, tag = "7")]
    pub decision: Option<Decision>,
    #[prost(message, optional, tag = "8")]
    pub reason: Option<Reason>,
    #[prost(uint32, optional, tag = "9")]
    pub missing_list: Option<u32>,
    #[prost(message, optional, tag = "20")]
    pub incident: Option<Incident>,
    #[prost(uint32, repeated, tag = "21")]
    pub holders: Vec<u32>,
    #[prost(message, repeated, tag = "30")]
    pub scopes: Vec<Scope>,
    /// The changes with the next epochs, which differ from this one only as the columns say.
    #[prost(message, optional, boxed, tag = "31")]
    pub run: Option<Box<Columns>>,
}

/// What sets apart the changes or the states of one round. A column that does not apply to the first of them is empty.
#[derive(Clone, PartialEq, Message)]
pub struct Columns {
    #[prost(uint64, tag = "1")]
    pub rows: u64,
    /// The values of the groups' labels, one after another, and the length of each.
    #[prost(string, tag = "2")]
    pub text: String,
    #[prost(uint64, repeated, tag = "3")]
    pub lengths: Vec<u64>,
    /// Each incident's id, less that of the row before. The same for its start.
    #[prost(sint64, repeated, tag = "4")]
    pub incident_steps: Vec<i64>,
    #[prost(sint64, repeated, tag = "5")]
    pub start_steps: Vec<i64>,
    /// The bits in which its opening value differs from the value of its change.
    #[prost(uint64, repeated, tag = "6")]
    pub opening_values: Vec<u64>,
    /// Of changes: the bits of each value, or all ones for none, and then for each its sums as in a [`Decision`],
    /// and the length and the bytes of a `Decision` with its [details](super::details).
    #[prost(fixed64, repeated, tag = "7")]
    pub values: Vec<u64>,
    #[prost(bytes, tag = "8")]
    pub sums: Vec<u8>,
    /// Of states: how many changes on from the last such one the record has a change of the same alert. With 0, `text` has its group.
    #[prost(uint64, repeated, tag = "9")]
    pub change_steps: Vec<u64>,
    /// The tick at which each last changed, less that of the row before.
    #[prost(sint64, repeated, tag = "10")]
    pub changed_steps: Vec<i64>,
    /// The number of its movers, and then the site and the part of each.
    #[prost(uint64, repeated, tag = "11")]
    pub movers: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Scope {
    /// It has only a status, and the scope's labels as its group.
    #[prost(message, required, tag = "1")]
    pub status: Change,
    #[prost(message, optional, tag = "2")]
    pub crowding: Option<Reason>,
    #[prost(uint32, tag = "3")]
    pub unwatched_list: u32,
}

#[derive(Clone, PartialEq, Message)]
pub struct Incident {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(uint64, tag = "2")]
    pub started_at_unix_ms: u64,
    #[prost(enumeration = "Phase", tag = "3")]
    pub phase: i32,
    #[prost(double, optional, tag = "10")]
    pub value: Option<f64>,
    #[prost(bool, tag = "110")]
    pub is_shadow: bool,
    #[prost(uint32, optional, tag = "115")]
    pub storm_since_unix_s: Option<u32>,
    #[prost(uint32, optional, tag = "116")]
    pub storm_site: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Phase {
    Open = 0,
    Held = 1,
    Unknown = 2,
    Ended = 3,
}

#[derive(Clone, PartialEq, Message)]
pub struct Reason {
    #[prost(string, tag = "1")]
    pub code: String,
    #[prost(uint32, tag = "2")]
    pub site: u32,
    #[prost(string, tag = "3")]
    pub field: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Decision {
    #[prost(double, optional, tag = "1")]
    pub value: Option<f64>,
    #[prost(bool, tag = "2")]
    pub across: bool,
    #[prost(uint32, tag = "3")]
    pub cut: u32,
    #[prost(message, repeated, tag = "4")]
    pub movers: Vec<Mover>,
    #[prost(message, repeated, tag = "5")]
    pub regions: Vec<Mover>,
    #[prost(uint64, optional, tag = "6")]
    pub moved_since: Option<u64>,
    /// Protocol Buffers has no 128-bit integer, so sums are a list of zigzag varints in postcard's encoding.
    #[prost(bytes, tag = "7")]
    pub sums: Vec<u8>,
    #[prost(bytes, optional, tag = "8")]
    pub earlier_sums: Option<Vec<u8>>,
    #[prost(bool, tag = "9")]
    pub compares_sites: bool,
    #[prost(bool, tag = "10")]
    pub has_unwatched_keys: bool,
    #[prost(bool, tag = "11")]
    pub is_of_forgotten_key: bool,
    /// A key's own limit is one of these two.
    #[prost(double, optional, tag = "20")]
    pub above: Option<f64>,
    #[prost(double, optional, tag = "21")]
    pub below: Option<f64>,
    #[prost(double, optional, tag = "22")]
    pub recover_at: Option<f64>,
    /// The sums of each of `movers` and then of `regions`, end to end and encoded as `sums` is.
    #[prost(bytes, optional, tag = "115")]
    pub mover_sums: Option<Vec<u8>>,
    #[prost(uint32, tag = "116")]
    pub other_movers: u32,
    #[prost(uint32, tag = "117")]
    pub other_movers_across: u32,
}

/// A site or a region. Earlier releases stored two numbers that follow from its sums, under the tags 5 and 6.
#[derive(Clone, PartialEq, Message)]
pub struct Mover {
    #[prost(uint32, tag = "1")]
    pub site: u32,
    #[prost(string, tag = "2")]
    pub region: String,
    #[prost(double, tag = "3")]
    pub moved_by: f64,
    #[prost(double, optional, tag = "4")]
    pub own_value: Option<f64>,
}

#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct Cut {
    #[prost(uint64, tag = "1")]
    pub tick: u64,
    #[prost(uint64, tag = "2")]
    pub fleet_version: u64,
    /// See [`super::PackedInputs`].
    #[prost(bytes = "bytes", tag = "3")]
    pub inputs: bytes::Bytes,
    #[prost(uint32, repeated, tag = "4")]
    pub excluded: Vec<u32>,
}

#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct SiteList {
    #[prost(uint32, repeated, tag = "1")]
    pub sites: Vec<u32>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Config {
    #[prost(uint64, tag = "1")]
    pub version: u64,
    #[prost(string, tag = "2")]
    pub source: String,
    #[prost(string, repeated, tag = "3")]
    pub ended_rules: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Fleet {
    #[prost(uint64, tag = "1")]
    pub version: u64,
    #[prost(message, repeated, tag = "2")]
    pub sites: Vec<Member>,
    #[prost(uint64, tag = "3")]
    pub regrouped_tick: u64,
    #[prost(btree_map = "uint32, message", tag = "4")]
    pub former: std::collections::BTreeMap<u32, Member>,
    #[prost(uint64, tag = "5")]
    pub regrouped_before_tick: u64,
    // Tag 6 is retired.
}

#[derive(Clone, PartialEq, Message)]
pub struct Member {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(bool, tag = "2")]
    pub retired: bool,
    #[prost(message, repeated, tag = "3")]
    pub labels: Vec<Label>,
    #[prost(uint64, optional, tag = "4")]
    pub maintenance_until_unix_ms: Option<u64>,
    #[prost(string, tag = "5")]
    pub maintenance_reason: String,
    #[prost(uint64, tag = "6")]
    pub excused_since_tick: u64,
    #[prost(btree_map = "uint64, uint64", tag = "7")]
    pub accepted_losses: std::collections::BTreeMap<u64, u64>,
    #[prost(string, repeated, tag = "8")]
    pub former_names: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct HighWaterMarks {
    #[prost(message, repeated, tag = "1")]
    pub marks: Vec<HighWaterMark>,
}

#[derive(Clone, PartialEq, Message)]
pub struct HighWaterMark {
    #[prost(uint32, tag = "1")]
    pub site: u32,
    #[prost(fixed64, tag = "2")]
    pub log: u64,
    #[prost(uint64, tag = "3")]
    pub position: u64,
    #[prost(uint64, tag = "4")]
    pub tick: u64,
    #[prost(uint64, optional, tag = "5")]
    pub lost_through: Option<u64>,
    #[prost(fixed64, tag = "6")]
    pub incarnation: u64,
    #[prost(bool, tag = "7")]
    pub is_silent: bool,
    #[prost(uint64, optional, tag = "8")]
    pub duplicate_through: Option<u64>,
    #[prost(uint64, tag = "10")]
    pub crowded_rules: u64,
    #[prost(uint64, optional, tag = "11")]
    pub away_since: Option<u64>,
    #[prost(uint64, tag = "100")]
    pub tenure: u64,
}

/// With no `state`, it removes the alert's state.
#[derive(Clone, PartialEq, Message)]
pub struct Alert {
    #[prost(string, tag = "1")]
    pub rule: String,
    #[prost(message, repeated, tag = "2")]
    pub group: Vec<Label>,
    #[prost(message, optional, tag = "3")]
    pub state: Option<AlertState>,
    /// The next alerts, which differ from this one only as the columns say.
    #[prost(message, optional, boxed, tag = "4")]
    pub run: Option<Box<Columns>>,
}

#[derive(Clone, PartialEq, Message)]
pub struct AlertState {
    /// Only read, where there are no `wait_fingerprints`.
    #[prost(fixed64, tag = "1")]
    pub fingerprint: u64,
    /// Only read. A state has this and the next two in place of an incident and its waits if it is from before those were stored.
    #[prost(message, optional, tag = "2")]
    pub whole: Option<Track>,
    #[prost(message, optional, tag = "3")]
    pub partial: Option<Track>,
    #[prost(fixed64, optional, tag = "4")]
    pub paged_over: Option<u64>,
    #[prost(message, optional, tag = "5")]
    pub unknown: Option<Reason>,
    #[prost(uint64, tag = "6")]
    pub changed: u64,
    #[prost(fixed64, optional, tag = "7")]
    pub wait_fingerprints: Option<u64>,
    #[prost(uint64, tag = "8")]
    pub gap: u64,
    #[prost(message, optional, tag = "9")]
    pub incident: Option<Incident>,
    /// The sites that its incident has waited for.
    #[prost(uint32, repeated, tag = "10")]
    pub holders: Vec<u32>,
    #[prost(message, optional, tag = "11")]
    pub opening: Option<Wait>,
    #[prost(message, optional, tag = "12")]
    pub seen: Option<Recovery>,
    #[prost(message, optional, tag = "13")]
    pub ending: Option<Recovery>,
    /// Only read. Tags 14, 15, 24 and 25 are not used any more.
    #[prost(bool, tag = "16")]
    pub is_across_again: bool,
    #[prost(bool, tag = "17")]
    pub keeps_up: bool,
    /// Only read, as are the next three. An earlier release has stored these where a page differed from its status.
    #[prost(message, optional, tag = "20")]
    pub withheld: Option<Incident>,
    #[prost(bool, tag = "21")]
    pub is_kept: bool,
    #[prost(uint64, optional, tag = "22")]
    pub free_since: Option<u64>,
    #[prost(bool, tag = "23")]
    pub has_own_wait: bool,
    /// A state with none is from an earlier release.
    #[prost(message, optional, tag = "40")]
    pub verdicts: Option<Verdicts>,
    /// The incident, the waits and the verdicts of its status, if those differ.
    #[prost(message, optional, boxed, tag = "41")]
    pub status: Option<Box<AlertState>>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Verdicts {
    #[prost(uint32, repeated, tag = "1")]
    pub explainers: Vec<u32>,
    #[prost(uint64, repeated, tag = "2")]
    pub explainers_left: Vec<u64>,
    #[prost(uint64, optional, tag = "3")]
    pub unconfirmed_since: Option<u64>,
    #[prost(uint32, repeated, tag = "4")]
    pub takers: Vec<u32>,
    #[prost(uint64, optional, tag = "5")]
    pub back_since: Option<u64>,
    #[prost(uint64, optional, tag = "6")]
    pub first_opened: Option<u64>,
    #[prost(bool, tag = "7")]
    pub lack_explainers: bool,
    #[prost(uint32, tag = "126")]
    pub takers_seen: u32,
}

#[derive(Clone, PartialEq, Message)]
pub struct Wait {
    #[prost(uint64, tag = "1")]
    pub since: u64,
    #[prost(uint64, tag = "2")]
    pub seen: u64,
}

/// One with no wait is done.
#[derive(Clone, PartialEq, Message)]
pub struct Recovery {
    #[prost(message, optional, tag = "1")]
    pub wait: Option<Wait>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Track {
    #[prost(bool, tag = "1")]
    pub firing: bool,
    #[prost(uint64, optional, tag = "2")]
    pub wait_since: Option<u64>,
    #[prost(uint64, tag = "3")]
    pub wait_seen: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct CheckpointPart {
    #[prost(bool, tag = "1")]
    pub is_first: bool,
    #[prost(bool, tag = "2")]
    pub is_last: bool,
    #[prost(message, repeated, tag = "3")]
    pub states: Vec<Alert>,
    /// Rising epochs, each as its distance from the one before.
    #[prost(uint64, repeated, tag = "4")]
    pub in_force_steps: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Edit {
    #[prost(bool, tag = "1")]
    pub is_of_fleet: bool,
    #[prost(uint64, tag = "2")]
    pub version: u64,
    #[prost(uint64, tag = "3")]
    pub at_unix_ms: u64,
    #[prost(string, optional, tag = "4")]
    pub token: Option<String>,
    #[prost(string, optional, tag = "5")]
    pub user: Option<String>,
    #[prost(string, tag = "6")]
    pub summary: String,
    #[prost(string, repeated, tag = "7")]
    pub sites: Vec<String>,
    #[prost(fixed64, optional, tag = "8")]
    pub call: Option<u64>,
    #[prost(bool, tag = "9")]
    pub changed_nothing: bool,
    #[prost(bool, tag = "10")]
    pub is_of_tables: bool,
    #[prost(string, tag = "11")]
    pub answer: String,
}
