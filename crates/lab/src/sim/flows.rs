//! Customers' requests, which come on top of a plan's traffic and have string keys.
//!
//! They are few and placed one by one, so a plan can say that a key is quiet, silent, new, or one of a flood.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use safezone_protocol::TICK_MS;
use safezone_rules::{Batch, Dictionary, Field};
use serde::{Deserialize, Serialize};

/// The string field that holds a request's key.
pub const CUSTOMER: &str = "customer";
/// The number field that holds its HTTP status.
pub const STATUS: &str = "status";
/// The number field that says who made a record.
pub const CLIENT: &str = "client";

/// Declares the fields of a configuration that has customers not to be required, unless it says otherwise. Requests and
/// the traffic lack each other's fields.
pub fn for_two_kinds_of_log(source: String) -> String {
    let mut config: toml::Table = source.parse().expect("a plan's configurations are valid");
    let fields = config.get_mut("fields").and_then(toml::Value::as_table_mut);
    let Some(fields) = fields.filter(|fields| fields.contains_key(CUSTOMER)) else { return source };
    for field in fields.iter_mut().filter_map(|(_, field)| field.as_table_mut()) {
        field.entry("required").or_insert(false.into());
    }
    config.to_string()
}

/// Requests that each of some customers makes again and again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flow {
    /// Decides the sites and the random gaps, so that taking a flow or a customer away leaves the others as they were.
    pub seed: u32,
    /// A customer's name is this and its number. If this is empty, the requests name no customer.
    pub prefix: String,
    /// Dots after the number make a name this long.
    #[serde(default)]
    pub name_bytes: usize,
    /// Whether random letters and digits follow the first of those dots instead, so that the names do not compress.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_random_names: bool,
    /// The customers' numbers.
    pub customers: Range<u32>,
    /// Each request goes to one of these.
    pub sites: Vec<usize>,
    /// When it runs. What comes before 0 is in the sites' logs when they start.
    pub when_ms: Range<i64>,
    /// The time from one of a customer's requests to the next.
    pub every_ms: u64,
    /// Whether that is only the mean. Otherwise all of the customers ask at once.
    pub is_random: bool,
    /// How many records each request makes.
    pub records: u32,
    /// Their status.
    pub status: i64,
    /// Their other fields: a number in units of its last decimal, or the place of a category's value.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub values: BTreeMap<String, i64>,
    /// Each record is from any one of these.
    #[serde(default, skip_serializing_if = "Range::is_empty")]
    pub clients: Range<i64>,
}

impl Flow {
    /// Those of its customers.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.customers.clone().map(|number| {
            let name =
                if self.prefix.is_empty() { String::new() } else { format!("{}{number}", self.prefix) };
            self.padded(&name, number)
        })
    }

    fn padded(&self, name: &str, number: u32) -> String {
        let letters = if self.has_random_names { self.name_bytes.saturating_sub(name.len() + 1) } else { 0 };
        let random = Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(number.into()), letters);
        format!("{name:.<0$}{random}", self.name_bytes - letters)
    }
}

#[derive(Debug)]
struct Request {
    customer: Arc<str>,
    records: usize,
    status: i64,
    values: BTreeMap<String, i64>,
    /// One for each record, or none.
    clients: Vec<i64>,
}

/// The requests of some flows, by tick and site. Ticks count from the start of the run.
#[derive(Debug, Default)]
pub struct Requests(BTreeMap<(i64, usize), Vec<Request>>);

impl Requests {
    pub fn of(flows: &[Flow]) -> Self {
        let mut requests = Self::default();
        for flow in flows {
            for (number, name) in flow.customers.clone().zip(flow.names()) {
                let mut rng = SmallRng::seed_from_u64(u64::from(flow.seed) << 32 | u64::from(number));
                requests.add(flow, &name.into(), &mut rng);
            }
        }
        requests
    }

    fn add(&mut self, flow: &Flow, customer: &Arc<str>, rng: &mut SmallRng) {
        let gap_ms = |rng: &mut SmallRng| match flow.is_random {
            true => (flow.every_ms as f64 * rng.sample::<f64, _>(rand_distr::Exp1)) as i64,
            false => flow.every_ms.cast_signed(),
        };
        let mut at_ms = flow.when_ms.start + if flow.is_random { gap_ms(rng) } else { 0 };
        // The gaps are drawn apart from the sites, so that they stay the same in a smaller fleet.
        let mut site_rng = SmallRng::from_rng(rng);
        let mut client_rng = SmallRng::from_rng(&mut site_rng.clone());
        while at_ms < flow.when_ms.end
            && let Some(&site) = flow.sites.choose(&mut site_rng)
        {
            let request = Request {
                customer: customer.clone(),
                records: flow.records as usize,
                status: flow.status,
                values: flow.values.clone(),
                clients: (0..flow.records)
                    .take_while(|_| !flow.clients.is_empty())
                    .map(|_| client_rng.random_range(flow.clients.clone()))
                    .collect(),
            };
            self.0.entry((at_ms.div_euclid(TICK_MS.cast_signed()), site)).or_default().push(request);
            at_ms += gap_ms(rng).max(1);
        }
    }

    /// Each tick and site that has requests, in order.
    pub fn arrivals(&self) -> impl Iterator<Item = (i64, usize)> {
        self.0.keys().copied()
    }

    /// A site's requests of one tick, as records with `fields`.
    pub fn batch(&self, arrival: (i64, usize), fields: &[Field]) -> Batch {
        self.join(arrival, fields, Batch::default(), &[])
    }

    /// The same, after the records of `other`, which has only `other_fields`.
    pub fn join(
        &self,
        arrival: (i64, usize),
        fields: &[Field],
        mut other: Batch,
        other_fields: &[Field],
    ) -> Batch {
        if fields.len() == other_fields.len() {
            return other;
        }
        let requests = self.0.get(&arrival).map_or(&[][..], Vec::as_slice);
        let mut batch = Batch {
            records: other.records + requests.iter().map(|request| request.records).sum::<usize>(),
            ..Batch::default()
        };
        for field in fields {
            let mut column = match other_fields.iter().position(|known| known.name == field.name) {
                Some(index) => std::mem::take(&mut other.columns[index]),
                None => vec![Batch::ABSENT; other.records],
            };
            let mut dictionary = Dictionary::default();
            for request in requests {
                if field.name == CLIENT && !request.clients.is_empty() {
                    column.extend(&request.clients);
                    continue;
                }
                let value = match field.name.as_str() {
                    CUSTOMER if request.customer.is_empty() => Batch::ABSENT,
                    CUSTOMER => dictionary.push(&request.customer),
                    STATUS => request.status,
                    name => request.values.get(name).copied().unwrap_or(Batch::ABSENT),
                };
                column.resize(column.len() + request.records, value);
            }
            batch.columns.push(column);
            batch.dictionaries.push(dictionary);
        }
        batch
    }
}
