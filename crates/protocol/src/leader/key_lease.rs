//! A read lease on one key, for when its rule has none because other keys are being cut or stored.

use super::Leader;
use super::overlaps::deciding;
use crate::publish::Snapshot;
use crate::timing::READ_LEASE_MS;
use crate::{AlertId, KeyLease, Now, Reason, RuleView};

impl Leader {
    /// None unless the key is settled. Like any read lease, it ends with the first site's lease.
    pub(crate) fn lease_key(&self, now: Now, id: &AlertId) -> Option<KeyLease> {
        let running = deciding(&self.running).iter().find(|it| it.rule.name == id.rule)?;
        let (key, labels) = id.group.split(&running.rule);
        let monitored = running.monitored.iter().find(|it| *it.monitor().names().labels() == labels)?;
        let scope = &self.scopes[monitored.scope];
        // What it knows of the sites is as of its last step, since a question does not wait behind their reports.
        let read = self.heard_through(now.earlier(now.steady_ms.saturating_sub(self.stepped_ms)));
        let (is_across, validity) = monitored.keyed()?.monitor.validity_of(now, read, &key?, scope)?;
        let known_until_ms = self.stepped_ms + READ_LEASE_MS;
        let valid_until_ms = (now.steady_ms + validity.until_unix_ms.checked_sub(now.unix_ms)?)
            .min(known_until_ms)
            .min(self.sites.lease_end_ms(scope.present.iter().copied())?);
        let reason = (!scope.missing.is_empty()).then_some(Reason::MissingSites);
        let heard_through = self.sites.checked_through(scope.present.iter().copied())?;
        let rule = RuleView {
            name: id.rule.clone(),
            checked_through: validity.checked_through.min(heard_through),
            reasons: Vec::from_iter(reason.clone()),
            reason,
            missing: scope.missing.clone(),
            excluded: scope.excluded.clone(),
            ..RuleView::default()
        };
        let snapshot =
            Snapshot { rules: vec![(rule, valid_until_ms)], valid_until_ms, ..Snapshot::default() };
        let view = self.publisher.lease_key(now, id, snapshot)?;
        Some(KeyLease { view, is_certain: scope.missing.is_empty(), is_across })
    }
}
