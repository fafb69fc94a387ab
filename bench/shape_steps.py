"""What `bench/shape` can do to its fleet: start it, and play incidents under load."""

import time
from collections.abc import Callable
from signal import SIGCONT, SIGKILL, SIGSTOP

from clusters import wait_for
from fleets import cpu_seconds, timed
from guests import Wanted, guests
from shape_fleet import LOADS, ROLES, Process, Shape
from shape_loads import Load, Phase, describe_latency, start_together
from stalls import HOST_STOP, at_random, order, stall_disks

# The delays of reads and of writes in milliseconds, and the share of operations that suffer them.
SICKNESSES = ("slow 50 50 1", "slow 10 10 1", "slow 5 5 1", "slow 0 20 1", "slow 100 100 0.2")
# A verdict may be on its way.
AFTERMATH_SECONDS = 2


def probes(fleet: Shape) -> Wanted:
    """A volume for each gateway, since `ballast up` does not wait for the gateways' maps."""
    return {it["nbd"]: [f"probe-{it['name']}"] for it in fleet.processes("gateway")}


def is_clean(fleet: Shape) -> bool:
    groups = fleet.ask("status")["groups"]
    return bool(groups["clean"] == groups["total"])


def start(fleet: Shape, title: str) -> None:
    is_new, began = not fleet.listing, fleet.launch()
    fleet.wait_until_announced()
    announced = time.monotonic() - began
    if is_new:
        fleet.create([name for names in probes(fleet).values() for name in names])
    with guests(probes(fleet), fleet.options.patience) as arrivals:
        try:
            wait_for("every group to be clean", lambda: is_clean(fleet), fleet.options.patience)
        except TimeoutError:
            status = fleet.ask("status")
            out = [f"{it['name']} {it['state']}" for it in status["nodes"] if it["state"] != "up"]
            raise SystemExit(f"{title}: NOT clean: {status['groups']}; {out[:10]}; {fleet.upsets()}") from None
        took = time.monotonic() - began
        distinct = {role: {it["pid"]: it for it in fleet.processes(role)}.values() for role in ROLES}
        used = " ".join(f"{role} {sum(map(cpu_seconds, processes)):.0f}" for role, processes in distinct.items())
    time.sleep(AFTERMATH_SECONDS)
    print(f"{title}: serving after {took:.1f} s; announced {announced:.1f}; {arrivals.describe(began)}; {fleet.upsets()}; cpu s: {used}")


def again(fleet: Shape) -> None:
    fleet.cut_power()
    start(fleet, "again")


def cold(fleet: Shape) -> None:
    began = time.monotonic()
    with guests(fleet.volumes(), fleet.options.patience) as arrivals:
        time.sleep(AFTERMATH_SECONDS)
        print(f"all open at once: {arrivals.describe(began)}; {fleet.upsets()}")
        fleet.cut_power()
    began = fleet.launch()
    with guests(fleet.volumes(), fleet.options.patience) as arrivals:
        fleet.wait_until_announced()
        time.sleep(AFTERMATH_SECONDS)
        print(f"power cut: {arrivals.describe(began)}; {fleet.upsets()}")


def counting_lags(fleet: Shape, act: Callable[[], None]) -> Callable[[], str]:
    def lags_so_far() -> int:
        return sum(it["times_lagging"] for it in fleet.ask("status")["nodes"])

    def counted() -> str:
        before = lags_so_far()
        act()
        return f"{lags_so_far() - before} lags"

    return counted


def steady(fleet: Shape) -> list[Phase]:
    return [Phase("steady", fleet.options.seconds)]


def lags(fleet: Shape) -> list[Phase]:
    injectors, seconds = [it["faults"] for it in fleet.processes("node")], fleet.options.seconds
    return [Phase("lags", seconds, counting_lags(fleet, lambda: stall_disks(injectors, fleet.options.stalls, seconds - 0.2)))]


def stops(fleet: Shape) -> list[Phase]:
    def act() -> None:
        pause, resume = (lambda it: fleet.signal(it, SIGSTOP)), (lambda it: fleet.signal(it, SIGCONT))
        at_random(fleet.hosts(), fleet.options.stops, fleet.options.seconds - 0.2, HOST_STOP, pause, resume)

    return [Phase("stops", fleet.options.seconds, counting_lags(fleet, act))]


def sick(fleet: Shape) -> list[Phase]:
    victims = [host[0] for host in fleet.hosts()[3 : 3 + len(SICKNESSES)]]

    def act() -> str:
        began, others = time.time(), [it["faults"] for it in fleet.processes("node") if it not in victims]
        for victim, sickness in zip(victims, SICKNESSES, strict=True):
            order(victim["faults"], sickness)
        stall_disks(others, fleet.options.stalls, fleet.options.seconds - 0.2)
        for victim in victims:
            order(victim["faults"], "heal")
        events = [it for it in fleet.ask("events") if it["kind"] == "sidelined" and it["unix_ms"] >= 1000 * began]
        after = {it["subject"]: it["unix_ms"] / 1000 - began for it in reversed(events)}
        found = [f"{after.pop(it['name']):.1f}" if it["name"] in after else "never" for it in victims]
        return f"the sick are sidelined after {' '.join(found)} s, and {len(after)} others"

    return [Phase("sick", fleet.options.seconds, act)]


def absence(fleet: Shape, name: str, leave: Callable[[], list[Process]]) -> list[Phase]:
    """`leave` takes some processes away. They are started again after --away seconds."""
    gone: list[Process] = []

    def come_back() -> str:
        fleet.signal(gone, SIGKILL)
        time.sleep(0.1)
        fleet.start_again(gone)
        time.sleep(fleet.options.seconds - 1)
        groups = fleet.ask("status")["groups"]
        return f"{groups['total'] - groups['clean']} groups are unclean at the end"

    return [Phase(name, fleet.options.away, lambda: gone.extend(leave())), Phase("back", fleet.options.seconds, come_back)]


def killed(fleet: Shape, victims: list[Process]) -> list[Process]:
    fleet.signal(victims, SIGKILL)
    return victims


def paused(fleet: Shape, victims: list[Process]) -> list[Process]:
    fleet.signal(victims, SIGSTOP)
    return victims


def reboot(fleet: Shape) -> list[Phase]:
    return absence(fleet, "reboot", lambda: killed(fleet, fleet.host(1)))


def silence(fleet: Shape) -> list[Phase]:
    return absence(fleet, "silence", lambda: paused(fleet, fleet.host(2)))


def rack(fleet: Shape) -> list[Phase]:
    return absence(fleet, "rack", lambda: killed(fleet, fleet.rack(8)))


def blackout(fleet: Shape) -> list[Phase]:
    return absence(fleet, "blackout", lambda: paused(fleet, fleet.rack(9)))


def leader(fleet: Shape) -> list[Phase]:
    return absence(fleet, "leader", lambda: killed(fleet, [fleet.leader()]))


def restart(fleet: Shape) -> list[Phase]:
    """The last tenth of the gateways has no other load, since a load does not reconnect."""

    def act() -> str:
        victims = killed(fleet, fleet.part(LOADS - 1))
        time.sleep(0.1)
        fleet.start_again(victims)
        time.sleep(2)
        own = Load(fleet, LOADS - 1, "--rate", fleet.options.rate // LOADS, "--warm-up", "0s", "--duration", "2s").report()
        if own["failure"]:
            raise SystemExit(f"FAILED: {own['failure']}")
        return f"their own max {own['all']['max_ms']:.0f}"

    return [Phase("restart", fleet.options.seconds, act)]


def overload(fleet: Shape) -> bool:
    """Returns whether every request had its right answer."""
    peak = sum(it.report()["achieved"] for it in start_together(fleet, range(LOADS), "--peak", 1, "--warm-up", "1s", "--duration", "3s"))
    words = ["--rate", round(2 * peak / LOADS), "--warm-up", "0s", "--duration", f"{fleet.options.seconds}s"]
    reports = [it.report() for it in start_together(fleet, range(LOADS), *words)]
    served, failures = sum(it["achieved"] for it in reports), [it["failure"] for it in reports if it["failure"]]
    latency = describe_latency([it["all"] for it in reports])
    print(f"overload: peak {peak:.0f}/s, served {served:.0f}/s; {latency}; {fleet.upsets()}", *failures[:1])
    return not failures


def create_volumes(fleet: Shape) -> None:
    print(f"volumes created in {timed(fleet.create, [name for names in fleet.volumes().values() for name in names]):.1f} s")


STARTS = {it.__name__: it for it in (again, cold)}
INCIDENTS = {it.__name__: it for it in (steady, lags, stops, sick, reboot, silence, rack, blackout, leader, restart)}
