//! Nothing that is asked of the monitors, or answered, can be of any size that the asker likes.
//!
//! Orders go in the log, and their answers stay in the state for a while. So a request is measured
//! before it leaves the monitor that took it, and an error that quotes its input is cut short.

use super::{
    BackupOrder, Error, ImportStep, NewSnapshot, Order, Query, Request, SnapshotFilter,
    SnapshotOrder, VolumeOrder, split_number,
};

/// In bytes, for a volume, a member or a person.
pub const MAX_NAME: usize = 128;
/// In bytes, for the name of a host or a rack. No DNS name is longer.
pub const MAX_LOCATION: usize = 253;
/// In bytes, for an NVMe qualified name.
const MAX_NQN: usize = 223;
/// In bytes, for the holder of an attachment.
const MAX_HOLDER: usize = 255;
/// How many volumes one order may create.
const MAX_NEW_VOLUMES: usize = 1 << 15;
/// How many snapshots one order may take. Each volume's writes wait for the slowest of them all.
const MAX_TOGETHER: usize = 64;
/// How many nodes or gateways one request may name.
const MAX_MEMBERS: usize = 1 << 12;
const MAX_ERROR: usize = 800;

/// The beginning of `text`, if it has more than `max` bytes.
pub fn abridge(text: &str, max: usize) -> String {
    if text.len() <= max {
        return text.to_owned();
    }
    format!("{}...", &text[..text.floor_char_boundary(max)])
}

/// Names end up in URLs, file names and metrics.
pub fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let fits = (1..=MAX_NAME).contains(&name.len());
    if fits && name.bytes().all(is_plain) && !name.starts_with(['.', '-']) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{:?} is not a valid name: use up to {MAX_NAME} letters, digits, '_', '.' and '-', and do \
         not begin with '.' or '-'",
        abridge(name, MAX_NAME)
    )))
}

/// A holder may be any line of text, and has room for an NQN.
pub fn check_holder(holder: &str) -> Result<(), Error> {
    if (1..=MAX_HOLDER).contains(&holder.len()) && !holder.contains(char::is_control) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{:?} cannot be a holder: use one line of up to {MAX_HOLDER} bytes",
        abridge(holder, MAX_HOLDER)
    )))
}

fn check_nqn(nqn: &str) -> Result<(), Error> {
    let is_plain = |letter: char| !letter.is_whitespace() && !letter.is_control();
    if nqn.len() <= MAX_NQN && nqn.starts_with("nqn.") && nqn.chars().all(is_plain) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{:?} is not an NVMe host's name: `nvme show-hostnqn` prints it on that host",
        abridge(nqn, MAX_NQN)
    )))
}

/// A short name that is not valid is left to the state, which says that it has no such thing.
fn check_length(name: &str) -> Result<(), Error> {
    let (pool, name) = super::split_pool(name);
    pool.filter(|pool| pool.len() > MAX_NAME).map_or(Ok(()), check_name)?;
    // A number takes up to seventeen bytes more.
    let is_long = split_number(name).0.len() > MAX_NAME || name.len() > MAX_NAME + 17;
    if is_long { check_name(name) } else { Ok(()) }
}

fn check_list<'a>(
    mut names: impl ExactSizeIterator<Item = &'a String>,
    max: usize,
) -> Result<(), Error> {
    if names.len() > max {
        return Err(Error::Invalid(format!("one request can hold at most {max} names")));
    }
    names.try_for_each(|name| check_length(name))
}

fn check_together(all: &[NewSnapshot]) -> Result<(), Error> {
    if !(1..=MAX_TOGETHER).contains(&all.len()) {
        let why = format!("1 to {MAX_TOGETHER} volumes can be taken together");
        return Err(Error::Invalid(format!("{why}, and these are {}", all.len())));
    }
    all.iter().try_for_each(|new| check_length(&new.volume).and(check_length(&new.name)))
}

fn check_filter<const N: usize>(conditions: [&Option<String>; N]) -> Result<(), Error> {
    // A snapshot's name has two parts.
    const MAX: usize = 2 * MAX_NAME + 1;
    if conditions.into_iter().flatten().any(|text| text.len() > MAX) {
        return Err(Error::Invalid(format!("a filter's text can have at most {MAX} bytes")));
    }
    Ok(())
}

fn check_places(names: &[String]) -> Result<(), Error> {
    // There is room for `host=` before the longest name.
    if names.len() <= MAX_MEMBERS && names.iter().all(|name| name.len() <= MAX_LOCATION + 5) {
        return Ok(());
    }
    check_list(names.iter(), MAX_MEMBERS)
}

impl Request {
    /// Refuses a request with a string or a list that is too long. Every variant is named here, so
    /// that a new one cannot be forgotten.
    pub(crate) fn check_bounds(&self) -> Result<(), Error> {
        match self {
            Self::Query(query) => query.check_bounds(),
            Self::Order(order) => order.check_bounds(),
            Self::OrderBy(giver, order) => check_length(giver).and(order.check_bounds()),
            Self::DeclareMonitorLost(name) => check_length(name),
            Self::Found => Ok(()),
        }
    }
}

impl Query {
    fn check_bounds(&self) -> Result<(), Error> {
        match self {
            Self::Volume { name } | Self::Locate { name, .. } | Self::Explain { name } => {
                check_length(name)
            }
            Self::Snapshots { volume } | Self::Usage { volume } | Self::Latency { volume } => {
                check_length(volume)
            }
            Self::Diff { volume, old, new, .. } => check_list([volume, old, new].into_iter(), 3),
            Self::OkToStop { nodes } => check_places(nodes),
            Self::IsEitherRevoked(_) | Self::BackupAges => Ok(()),
            Self::Backups { volumes } => check_list(volumes.iter(), MAX_TOGETHER),
            Self::FindVolumes(it) => check_filter([&it.prefix, &it.holder, &it.parent, &it.after]),
            Self::FindSnapshots(it) if it.limit > Some(SnapshotFilter::MAX_PAGE) => {
                Err(Error::Invalid(format!(
                    "a page has at most {} snapshots",
                    SnapshotFilter::MAX_PAGE
                )))
            }
            Self::FindSnapshots(it) => check_filter([&it.prefix, &it.name, &it.after]),
            Self::IsShutOut { name, .. } => check_length(name),
            Self::WouldJoin { enrolment, .. } => check_length(&enrolment.name),
            Self::FindEvents(filter) => {
                // A snapshot's name has two parts.
                let names = filter.name.iter().chain(&filter.by).flat_map(|it| it.splitn(2, '@'));
                check_places(&names.map(String::from).collect::<Vec<_>>())
            }
            Self::VolumesIn { pool } => check_length(pool),
            Self::Status
            | Self::Pools
            | Self::Volumes
            | Self::Settings
            | Self::Events { .. }
            | Self::Activity
            | Self::Certificates
            | Self::Tokens
            | Self::LastRestore
            | Self::IsRevoked { .. }
            | Self::IsRemoved { .. }
            | Self::Backup { .. } => Ok(()),
        }
    }
}

impl Order {
    fn check_bounds(&self) -> Result<(), Error> {
        match self {
            Self::CreateVolumes(volumes) => {
                check_list(volumes.iter().map(|volume| &volume.name), MAX_NEW_VOLUMES)
            }
            Self::Volume { name, order: VolumeOrder::Grant(Some(gateways)) } => {
                check_length(name).and(check_list(gateways.iter(), MAX_MEMBERS))
            }
            Self::Volume {
                name,
                order: VolumeOrder::AllowHost(host) | VolumeOrder::DisallowHost(host),
            } => check_length(name).and(check_nqn(host)),
            Self::Volume {
                name,
                order:
                    VolumeOrder::Attach { holder, .. }
                    | VolumeOrder::Detach(Some(holder))
                    | VolumeOrder::Confirm(Some(holder)),
            } => check_length(name).and(check_holder(holder)),
            Self::Volume { name, order: VolumeOrder::Rename(new) | VolumeOrder::Move(new) } => {
                check_length(name).and(check_name(new))
            }
            Self::CreateSnapshots(all) | Self::Backup(BackupOrder::Begin(all)) => {
                check_together(all)
            }
            Self::Backup(order) => {
                let names = order.snapshots().flat_map(|it| [&it.volume, &it.name]);
                check_list(Vec::from_iter(names).into_iter(), MAX_NEW_VOLUMES)
            }
            Self::Hosts { names, .. } => check_places(names),
            Self::RaiseFormat { without, .. } => check_list(without.iter(), MAX_MEMBERS),
            Self::NoteUse { .. } | Self::MoveMonitor { .. } => Ok(()),
            Self::NameMonitor { name, .. } => check_name(name),
            Self::Renew(renewal) => check_name(&renewal.name),
            Self::Volume { name, .. }
            | Self::Node { name, .. }
            | Self::RemoveMonitor { name, .. }
            | Self::Reinstate { name }
            | Self::ReinstateAs { name, .. }
            | Self::DeclareGatewayLost { name }
            | Self::RevokeHolder { name } => check_length(name),
            Self::Snapshot { volume, name, order } => {
                if let SnapshotOrder::Clone(names) = order {
                    check_list(names.iter(), MAX_NEW_VOLUMES)?;
                }
                check_length(volume).and(check_length(name))
            }
            Self::Import {
                volume,
                step:
                    ImportStep::Snapshot(name)
                    | ImportStep::Finish(Some(name))
                    | ImportStep::Date { snapshot: name, .. }
                    | ImportStep::FinishDated { snapshot: name, .. },
                ..
            } => check_length(volume).and(check_length(name)),
            Self::Import { volume, .. } => check_length(volume),
            Self::AddMonitor { monitor, .. } => check_length(&monitor.name),
            Self::Enrol(enrolment) => check_name(&enrolment.name),
            Self::RevokeAs { name, role, .. } => {
                check_length(name).and(role.as_deref().map_or(Ok(()), check_length))
            }
            Self::RevokeExcept { .. } => Ok(()),
            Self::Certify(it) | Self::Reissue { certificate: it, .. } => {
                check_name(&it.name).and(check_length(&it.role))
            }
            Self::Set(_)
            | Self::Scrub
            | Self::AddToken { .. }
            | Self::WithdrawTokens
            | Self::RenewAll
            | Self::Revoke { .. } => Ok(()),
        }
    }
}

impl Error {
    pub(crate) fn key_reused() -> Self {
        Self::Invalid("this idempotency key has been used for another order; draw a new one".into())
    }

    /// The same error, short enough to keep in the state.
    pub(crate) fn abridged(mut self) -> Self {
        if let Self::NotFound(text)
        | Self::Exists(text)
        | Self::Invalid(text)
        | Self::Refused(text) = &mut self
        {
            *text = abridge(text, MAX_ERROR);
        }
        self
    }
}
