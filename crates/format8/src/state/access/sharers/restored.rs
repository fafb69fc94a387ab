//! Keeps a restore of the monitors from freeing an instance that has been held since its backup.
//!
//! Each hold and each release is listed in the map, which the nodes keep. If that list no longer reaches
//! back to the backup, every gateway is [barred](crate::state::access::bars).

use std::collections::BTreeSet;

use super::Sharers;
use crate::map::{Hold, Rewrite, VolumeId};
use crate::state::State;
use crate::state::recovery::recall::hash;

impl Sharers {
    /// Each held instance by its domain's hash and its gateway: once alone, and once with each client.
    fn holds(&self) -> BTreeSet<(u32, u32, Option<u32>)> {
        let all = self.held().flat_map(|it| {
            let (domain, clients) = (hash(&it.domain), it.clients.iter().copied().map(Some));
            clients.chain([None]).map(move |client| (domain, it.gateway, client))
        });
        all.collect()
    }
}

impl State {
    /// Makes a change, and tells the volume's holders and the nodes whom it holds or releases.
    pub(super) fn change_sharers(&mut self, id: VolumeId, change: impl FnOnce(&mut Sharers)) {
        let sharers = self.volume_mut(id).attachments.saved.sharers_mut();
        let before = sharers.holds();
        change(sharers);
        let after = sharers.holds();
        if after == before {
            return;
        }
        let released = before.difference(&after).filter(|it| it.2.is_none());
        let released = released.map(|&(domain, gateway, _)| {
            let runs =
                sharers.0.iter().any(|it| it.gateway == gateway && hash(&it.domain) == domain);
            (domain, gateway, if runs { Hold::Lifted } else { Hold::Ended })
        });
        let held = after.difference(&before).map(|it| (it.0, it.1, Hold::Covers(it.2)));
        let changes = Vec::from_iter(released.chain(held));
        let revision = self.revise_doors(id);
        for (domain, gateway, hold) in changes {
            self.note_rewrite(Rewrite::Sharer { volume: id, revision, domain, gateway, hold });
        }
    }

    /// They stay held, in case they do return. Says whether there was one to forget.
    pub(in crate::state) fn forget_recalled_sharers(&mut self, id: VolumeId) -> bool {
        let saved = &mut self.volume_mut(id).attachments.saved;
        let has_any = saved.sharers().is_some_and(|all| all.0.iter().any(|it| it.is_recalled));
        if has_any {
            saved.sharers_mut().0.iter_mut().for_each(|it| it.is_recalled = false);
        }
        has_any
    }
}
