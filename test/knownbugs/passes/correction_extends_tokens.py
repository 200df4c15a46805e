"""A backward correction of cluster time extends an invitation with the default lifetime, or with --renewable a renewable token.

The clocks are 1 h ahead when it is issued, and are then corrected. --control has the same restarts with correct clocks.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    kind, lifetime_days = ("token", 90) if "--renewable" in sys.argv else ("invitation", 3)
    with create_cluster(0 if is_control else 3600, station_count=1) as cluster:
        ApiClient(cluster, "operator").require_api("POST", "fleet/tokens", {"name": "tablet", "engineer": "a1", "is_invitation": kind == "invitation"})
        issued_at = time.time()
        cluster.correct_clocks(0)
        token = next(token for token in ApiClient(cluster, "operator").require_api("GET", "fleet")["tokens"] if token["name"] == "tablet")
        excess_s = parse_time(token["expires_at"]) - issued_at - lifetime_days * 86400
        return excess_s > 60, f"the unused {kind} expires {excess_s:.0f} s after its {lifetime_days} days"


run_reproduction(reproduce_bug)
