//! `ballast df`: what tenants can still write, and where the rest of the disks has gone.

use ballast_daemon::api::Report;
use ballast_daemon::units::show_size;
use ballast_monitor::admin::{Loss, LossOutcome, Pool, Space, Status};

use super::Options;
use super::output::fields;

pub fn df(options: &Options) -> anyhow::Result<()> {
    let Report { status, pools, .. } = options.client()?.get(&["status"])?;
    let Status { capacity_bytes, used_bytes, provisioned_bytes, space, .. } = &status;
    let mut json = serde_json::json!({
        "capacity_bytes": capacity_bytes, "used_bytes": used_bytes, "space": space,
        "provisioned_bytes": provisioned_bytes, "free_for_data_bytes": space.writable_bytes,
    });
    if pools.is_empty() {
        return options.show(&json, |_| describe(&Pool::of_whole(&status)));
    }
    json["pools"] = serde_json::to_value(&pools)?;
    let each = pools.iter().map(|pool| format!("pool {}\n{}", pool.name, describe(pool)));
    options.show(&json, |_| Vec::from_iter(each).join("\n"))
}

pub fn summary(space: &Space) -> String {
    let [stored, writable] = [space.stored_bytes, space.writable_bytes].map(show_size);
    format!("{stored} stored, and {writable} more can be written ({}% full)", space.percent_full())
}

fn describe(pool: &Pool) -> String {
    let space = &pool.space;
    let [kept, stranded] = [space.kept_bytes, space.stranded_bytes].map(show_size);
    let [capacity, used, provisioned] =
        [pool.capacity_bytes, pool.used_bytes, pool.provisioned_bytes].map(show_size);
    let mut lines = vec![
        ("data", summary(space)),
        ("kept back", format!("{kept}, for repair and in case two nodes die")),
    ];
    if let Some(node) = space.first_to_fill.as_ref().filter(|_| space.stranded_bytes > 0) {
        lines.push(("unusable", format!("{stranded}, since {node} fills before the other disks")));
    }
    lines.extend(space.losses.iter().map(|loss| ("after a loss", describe_loss(loss))));
    lines.push((
        "provisioned",
        format!("{provisioned}; `ballast volume usage NAME` shows what one takes"),
    ));
    lines.push(("disks", format!("{used} of {capacity} used, counting all three copies")));
    fields(&lines)
}

fn describe_loss(loss: &Loss) -> String {
    let (scope, name) = (loss.scope(), &loss.name);
    match loss.outcome {
        LossOutcome::Fits => format!("any one {scope}'s copies would fit elsewhere"),
        LossOutcome::NoRoom => format!("the copies on {scope} {name} would not fit elsewhere"),
        LossOutcome::TooFewDomains => {
            format!("the copies on {scope} {name} would have no third failure domain to go to")
        }
    }
}
