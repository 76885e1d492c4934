"""Every configuration of the fault tests. README.md describes those of the promise check."""

from harnesses import Audit, Check, Configuration, Torture

AUDITS = ["MainJob", "Audit", "Tenants", "Reshaping", "Recovery"]  # the long tests, which get a run each

# Add new ones at the end of their kind, since the place of each is part of its seed.
CONFIGURATIONS: list[Configuration] = [
    Check("plain", ""),
    Check("secure", "--secure"),
    Check("growth", "--nodes 5 --grow --replace-after 10", cores=3),
    Check("clocks", "--clocks"),
    Check("window", "--secure --window 20"),
    Check("postgres", "--postgres --lasting"),
    Check("five", "--nodes 5 --replicas 5 --full-mark-only", cores=3),
    Check(
        "lasting",
        "--lasting --faults "
        "stays_dead,stays_frozen,stays_unreachable,stays_without_store,stays_without_layers,"
        "kill_server,lose_replies,late_requests",
    ),
    Check("disks", "--extension disks"),
    Check("losses", "--extension losses"),
    Check("failover", "--postgres --extension failover"),
    Check(
        "mappings",
        "--loads mappings --faults "
        "kill,freeze,isolate,kill_store,lose_replies,late_requests,"
        "kill_server,kill_supervisor,upgrade_agent,freeze_agent,cut_agent,delete_cache",
    ),
    Check("disasters", "--extension disasters --loads recovery,decisions,trash"),
    Check("pgdisasters", "--postgres --extension disasters --loads recovery,decisions,trash"),
    Check("syncs", "--extension syncs"),
    Check("squashes", "--tickets --extension rough --loads recovery,squashes"),
    Check("upgrade", "--extension upgrade --loads recovery,squashes"),
    Check("moves", "--nodes 6 --extension moves", cores=3),
    Check("retention", "--extension retention --lasting"),
    Check("tenants", "--secure --extension disasters --loads recovery,tenants"),
    Check("pgtenants", "--secure --postgres --extension disasters --loads recovery,tenants"),
    Check(
        "noresend",
        "--no-resend --loads agent,mappings --faults "
        "kill,freeze,isolate,lose_replies,kill_server,kill_supervisor,upgrade_agent,freeze_agent,delete_cache",
    ),
    Check("powercuts", "--tickets --extension powercuts --loads recovery,files"),
    Check("sandboxes", "--secure --grow --loads api,sandboxes"),
    Check("tickets", "--secure --tickets --extension disasters --loads recovery,decisions,trash,sandboxes"),
    Check("wakes", "--tickets --extension wakes --loads recovery,decisions"),
    Check("outage", "--extension outage"),
    Check("repeats", "--cold-rows --window 60 --loads api,trash,repeats"),
    Check("colddisks", "--cold-rows --extension disks"),
    Check("colddisasters", "--cold-rows --extension disasters --loads recovery,decisions,trash"),
    Check("memory", "--extension memory --loads api,agent"),
    Check("overload", "--extension overload --loads api,agent,hasty", cores=3),
    Check("tracked", "--extension tracked --loads tracked"),
    Check("racks", "--grow --loads api,racks"),
    Check("recount", "--extension recount --loads api"),
    Check("parts", "--loads parts"),
    Check("sleep", "--shards 8 --extension sleep --loads api,agent"),
    Check("naps", "--nodes 5 --shards 8 --window 60 --extension sleep --loads api,agent", cores=3),
    Check("interruptions", "--extension interruptions --loads recovery,decisions,trash"),
    Check("buckets", "--extension buckets"),
    Check("copies", "--extension copies"),
    Check("salvages", "--extension salvages --loads api,agent,trash"),
    Check("boxupgrade", "--secure --extension upgrade --loads api,agent,trash,sandboxes"),
    Check("forks", "--secure --grow --loads api,forks"),
    Check("forkdisasters", "--tickets --extension rough --loads recovery,forks"),
    Check("strain", "--extension strain --loads api,agent,forks"),
    Check("captures", "--secure --loads captures,forks"),
    Check("capturedisasters", "--tickets --extension rough --loads recovery,captures"),
    Check("nine", "--secure --nodes 9 --shards 6 --grow --replace-after 10 --loads api,agent,forks", cores=4),
    Check("peers", "--secure --extension peers --loads agent,captures,permits"),
    Check("earlyopens", "--tickets --extension rough --loads recovery,early"),
    Check("sudden", "--distance 20 --extension sudden --loads recovery,decisions"),
    Check("branches", "--secure --remote --distance 20 --loads branches"),
    Check("branchdisasters", "--tickets --extension rough --loads recovery,branches"),
    Check("mirror", "--distance 20 --extension mirror --loads api,agent"),
    Check("distant", "--secure --distance 20 --loads sandboxes,forks,captures"),
    Check("distantsalvages", "--distance 20 --extension salvages --loads agent,captures"),
    Check("relatives", "--extension tracked --loads branches"),
    Check("machines", "--extension tracked --loads machines", cores=3),
    Check("securemirror", "--secure --distance 20 --extension mirror --loads api,agent"),
    Check("leases", "--loads leases", cores=3),
    Check("leasewakes", "--tickets --extension wakes --loads recovery,leases", cores=3),
    Torture("torture-1", ""),
    Torture("torture-2", "--spares 2 --system-clock"),
    Torture("torture-3", "--nodes 5 --replicas 5"),
    Torture("torture-4", "--replicas 5 --spares 3"),
    Torture("torture-5", "--nodes 4 --token-window 2m"),
    Torture("torture-6", "--full-mark-only --token-window 10s"),
    Torture("torture-7", "--shards 2 --more-shards 4 --stores 3 --spares 1"),
    Torture("torture-8", "--engine postgres --spares 1 --more-shards 2 --system-clock"),
    Torture("torture-9", "--spares 2 --rebuild-kib 64 --patience 5m"),
    Torture("torture-10", "--secure --spares 1 --system-clock"),
    Torture("torture-11", "--lose-majority --stores 2"),
    Torture("torture-12", "--lose-majority --nodes 5 --replicas 5"),
    Torture("torture-13", "--failing-syncs --spares 1"),
    Torture("torture-14", "--cold-rows --spares 1"),
    *[Audit("audit-" + test.lower(), f"-test.run ^Test{test}$") for test in AUDITS],
    Audit("audit-others", f"-test.skip ^Test({'|'.join(AUDITS)})$"),
]


def place_of(configuration: Configuration) -> int:
    return [c for c in CONFIGURATIONS if c.kind == configuration.kind].index(configuration)


def select(names: str) -> list[Configuration]:
    """Returns the configurations that have these names or kinds, once each and in the order given."""
    chosen: list[Configuration] = []
    for name in names.split(","):
        found = [c for c in CONFIGURATIONS if name in (c.name, c.kind)]
        if not found:
            raise ValueError(name)
        chosen += [c for c in found if c not in chosen]
    return chosen
