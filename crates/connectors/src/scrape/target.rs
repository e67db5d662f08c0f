//! The labels that Prometheus would give each series of an exporter.

use std::fs;
use std::net::IpAddr;

use super::exposition::Labels;
use safezone_net::boot_id;

/// An exporter's `instance`. Every host has the same loopback address, so there the host's name stands for it.
pub fn instance(host: &str, port: u16, own_name: &str) -> String {
    format!("{}:{port}", if is_own(host) { own_name } else { host })
}

/// Words that each stand for an exporter as this host sees it, since another host may know another by the same address.
/// One on loopback is also known whatever the host is called, until the machine boots again.
pub fn places(host: &str, port: u16, own_name: &str) -> Vec<String> {
    if !is_own(host) {
        return vec![format!("{own_name} {host}:{port}")];
    }
    let loopback = network().map(|network| format!("{network} {port}"));
    [instance(host, port, own_name)].into_iter().chain(loopback).collect()
}

/// Stands for this machine or container, whatever it is called, until it boots again.
pub fn network() -> Option<String> {
    Some(format!("{} {}", boot_id()?, fs::read_link("/proc/self/ns/net").ok()?.display()))
}

/// Whether a host's name or address means this machine on every machine.
pub fn is_own(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|it| it.is_loopback() || it.is_unspecified())
}

/// Adds the target's labels to a series'. One that it has already gets `exported_` in front, unless it is honoured.
pub fn label(mut series: Labels, target: &Labels, honours_series: bool) -> Labels {
    for (name, value) in target {
        if honours_series && series.contains_key(name) {
            continue;
        }
        if let Some(own) = series.insert(name.clone(), value.clone()) {
            let mut exported = format!("exported_{name}");
            while series.contains_key(&exported) || target.contains_key(&exported) {
                exported.insert_str(0, "exported_");
            }
            series.insert(exported, own);
        }
    }
    series
}
