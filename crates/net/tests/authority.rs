//! What has been withdrawn stays withdrawn, and a renewal locks nobody out.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]

use std::fs;

use safezone_net::Permit;
use safezone_net::authority::{Authority, Kind};
use tempfile::TempDir;

fn with_two_sites() -> (TempDir, Authority) {
    let dir = TempDir::new().unwrap();
    let mut authority = Authority::init(dir.path()).unwrap();
    authority.issue(Kind::Site, &["oslo".into(), "lima".into()], &[], 1).unwrap();
    (dir, authority)
}

/// Renews oslo, and gives its list of tokens.
fn renewed(authority: &mut Authority) -> anyhow::Result<String> {
    authority.renew(&["oslo".into()], 1)?;
    Ok(fs::read_to_string(authority.node_dir("oslo").join("token-hashes.txt"))?)
}

#[test]
fn a_renewal_keeps_withdrawals_and_the_ingest_token_even_once_the_nodes_directory_is_gone() {
    let (_dir, mut authority) = with_two_sites();
    let (first, oslo) = (renewed(&mut authority).unwrap(), authority.node_dir("oslo"));
    let without_admin = first.replace("\nadmin ", "\n# admin ");
    assert_ne!(first, without_admin);
    fs::write(oslo.join("token-hashes.txt"), &without_admin).unwrap();
    assert_eq!(renewed(&mut authority).unwrap(), without_admin);
    fs::remove_dir_all(&oslo).unwrap();
    (0..2).for_each(|_| assert_eq!(renewed(&mut authority).unwrap(), without_admin));

    fs::write(oslo.join("token-hashes.txt"), &first).unwrap();
    assert_eq!(renewed(&mut authority).unwrap(), first, "taking the `#` away lets the token in again");
    fs::write(oslo.join("ingest.token"), "f".repeat(64)).unwrap();
    assert!(!renewed(&mut authority).unwrap().contains(first.lines().next().unwrap()));
}

#[test]
fn a_withdrawn_token_stays_so_at_a_node_that_is_added_or_issued_afresh() {
    let (_dir, mut authority) = with_two_sites();
    let without_admin = renewed(&mut authority).unwrap().replace("\nadmin ", "\n# admin ");
    fs::write(authority.node_dir("oslo").join("token-hashes.txt"), without_admin).unwrap();
    for (name, revoked) in [("rome", &[][..]), ("oslo", &["oslo".into(), "rome".into()])] {
        authority.revoke(revoked).unwrap();
        authority.issue(Kind::Site, &[name.into()], &[], 1).unwrap();
        let list = fs::read_to_string(authority.node_dir(name).join("token-hashes.txt")).unwrap();
        assert!(list.contains("\n# admin ") && list.contains("\nread "), "{name} has {list}");
    }
}

#[test]
fn a_register_of_an_earlier_release_opens_and_gives_no_site_a_new_ingest_token_unasked() {
    let (dir, authority) = with_two_sites();
    fs::remove_dir_all(authority.node_dir("oslo")).unwrap();
    drop(authority);
    let oslo = r#"{"kind": "site", "hosts": [], "expires_unix_s": 1831019397, "serials": [7]}"#;
    let register = format!(r#"{{"holders": {{"oslo": {oslo}}}, "revoked_serials": []}}"#);
    fs::write(dir.path().join("register.json"), register).unwrap();
    let mut authority = Authority::open(dir.path()).unwrap();
    (0..2).for_each(|_| assert!(renewed(&mut authority).unwrap_err().to_string().contains("copy it back")));
}

#[test]
fn a_revocation_that_failed_halfway_is_finished_and_never_undone() {
    let (dir, mut authority) = with_two_sites();
    let (list, copy) = (dir.path().join("revoked.pem"), authority.node_dir("oslo").join("revoked.pem"));
    let before = fs::read(&list).unwrap();
    fs::remove_file(&copy).and_then(|()| fs::create_dir(&copy)).unwrap();
    authority.revoke(&["lima".into()]).unwrap_err();
    drop(authority);
    fs::remove_dir(&copy).and_then(|()| fs::write(&copy, &before)).unwrap();

    let mut authority = Authority::open(dir.path()).unwrap();
    assert!(authority.renew(&["lima".into()], 1).is_err(), "a revoked node got a new certificate");
    authority.revoke(&["lima".into()]).unwrap();
    assert!(fs::read(&copy).unwrap() != before && !authority.node_dir("lima").exists());
}

#[test]
fn a_site_is_told_of_limited_tokens() {
    let (_dir, mut authority) = with_two_sites();
    authority.add_token(&Permit::Namespace("web".into()), None).unwrap();
    assert!(renewed(&mut authority).unwrap().contains("\nnamespace.web "));
}
