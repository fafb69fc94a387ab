//! An admin queue, after its handshake.

use std::pin::pin;
use std::time::Duration;

use anyhow::ensure;
use ballast_nvme::{Connect, Controller};
use tokio::time::{Instant, sleep_until};

use super::super::lanes::{Claim, Lanes};
use super::super::lobby::LISTS;
use super::super::reload::Kept;
use super::controllers::Registration;
use super::holder::see_out;
use super::link::Link;
use super::tether::Tether;
use super::{HANG_UP_WAIT, allows};

/// A keep-alive may be this late. Ending a controller early costs its host a reconnection, and
/// ending it late only keeps the volume open for longer.
const GRACE: Duration = Duration::from_secs(5);

/// Serves a volume's controller. When it ends, so do its I/O queues.
pub async fn serve(
    mut link: Link,
    tether: Tether,
    mut controller: Controller,
    mut claim: Claim,
    mut registration: Registration,
) -> anyhow::Result<()> {
    let connect = registration.connect.clone();
    let Connect { host, subsystem, .. } = &connect;
    let export = connect.volume().unwrap_or_default();
    let mut heard = Instant::now();
    let terms = registration.shared.terms.clone();
    let mut all_counted = pin!(terms.all_counted());
    loop {
        // A host that merely hangs up does so in order to reconnect, and keeps its writes.
        claim.set_left(controller.is_shut_down());
        if let Some((ticket, event)) = controller.poll_event() {
            link.answer(ticket, Ok(event));
        }
        if let Some((ticket, ping)) = registration.shared.pings.poll_send(&mut controller) {
            link.answer(ticket, Ok(ping));
        }
        let deadline = keep_alive_deadline(&controller, &registration, heard);
        tokio::select! {
            biased;
            saved = &mut registration.reload => {
                // A newer controller has replaced it.
                let Ok(saved) = saved else { return Ok(()) };
                if let Some(guest) = link.save(connect, controller, &tether).await? {
                    _ = saved.send(Kept { standing: claim.present_standing(), guest });
                }
                return Ok(());
            }
            changed = claim.grant.changed() => {
                // The lane is stopping, or the cluster has ended it.
                let Ok(()) = changed else { break };
                let grant = claim.grant.borrow_and_update();
                ensure!(allows(&grant, host, export), "{subsystem} no longer allows {host}");
                grant.iter().for_each(|grant| controller.resize(grant.size));
            }
            () = registration.shared.pings.asked() => {}
            () = &mut all_counted => break,
            capsule = link.wait() => {
                let capsule = capsule?;
                heard = Instant::now();
                if let Some(result) = controller.handle(&capsule) {
                    link.answer(capsule.ticket(), result);
                }
                registration.set_ready(controller.is_ready());
                // Linux sends neither until all its queues are connected.
                if (controller.takes_events() || controller.has_kept_alive())
                    && link.reporter.take().is_some()
                {
                    tether.end_handshake();
                }
            }
            () = sleep_until(deadline.unwrap_or(heard)), if deadline.is_some() => {
                let deadline = keep_alive_deadline(&controller, &registration, heard);
                ensure!(deadline > Some(Instant::now()), "{host} has sent no keep-alive for {subsystem}");
            }
        }
    }
    // The I/O queues may finish what they have taken meanwhile. A successor still ends them at once.
    tokio::select! {
        () = see_out(&mut link.socket, HANG_UP_WAIT) => {}
        _ = &mut registration.reload => {}
    }
    Ok(())
}

/// Nothing if the host has promised no keep-alives. It was last `heard` on its admin queue.
fn keep_alive_deadline(
    controller: &Controller,
    registration: &Registration,
    heard: Instant,
) -> Option<Instant> {
    let since = if controller.has_kept_alive() {
        heard
    } else {
        registration.shared.waits.unexcused_since(heard, Instant::now())
    };
    controller.keep_alive().map(|promised| since + promised + GRACE)
}

/// Tells a host which volumes it may use, and by which names, for as long as it keeps asking.
pub async fn discover(mut link: Link, connect: &Connect, lanes: &Lanes) -> anyhow::Result<()> {
    let mut controller = Controller::new(connect, None);
    loop {
        let capsule = link.next().await?;
        if controller.wants_volumes(&capsule) {
            let listed = async {
                let _permit = LISTS.acquire().await?;
                Ok(lanes.list(Some(connect.host.clone())).await?)
            };
            let volumes = link.check(capsule.ticket(), listed.await).await?;
            controller.set_volumes(link.socket.local_addr()?, volumes.iter().map(|it| &*it.name));
        }
        if let Some(result) = controller.handle(&capsule) {
            link.answer(capsule.ticket(), result);
        }
    }
}
