"""Each pass has its own report (O36), and `recent_passes` counts the last hour's missed passes (O38).

Trigger: after a pass, its booking ID is given to a later contact, as when a missed booking is rescheduled.
"""
from linkcluster import *

RATES = (2000000, 50000000)


def list_reports(cluster):
    reports = json.loads(cluster.run_command("report", "passes", "--json")[1])["reports"]
    return [(report["spacecraft"], report["station"], report["state"], report["uplink_bytes"]) for report in reports]


def list_missed_metrics(cluster):
    return [line for line in cluster.call_api("GET", "/metrics", role="operator")[1].decode().splitlines() if 'result="missed"' in line]


def check_promise(is_control):
    fleet = [(station, spacecraft, 5000, 5300, *RATES) for station, spacecraft in (("gs-01", "sat-001"), ("gs-02", "sat-002"))]
    with Cluster(fleet, radio=[("gs-01", "sat-002", 0, 15, 10, 1, 1)]) as cluster:
        cluster.apply_plan([("gs-01", "sat-001", 4, 12, *RATES, "booking-1"), ("gs-01", "sat-002", 4, 12, *RATES, "booking-2")], "--merge")
        cluster.send_stream(build_request(1, 1000000))
        cluster.sleep_until(16)
        before, missed_before = list_reports(cluster), list_missed_metrics(cluster)
        print(cluster.run_command("report", "passes")[1], missed_before)
        if sorted(before) != [("sat-001", "gs-01", "completed", 1000000), ("sat-002", "gs-01", "missed", 0)]:
            raise SetupError(f"unexpected first reports: {before}")
        suffix = "-new" if is_control else ""
        cluster.apply_plan([("gs-02", "sat-001", 20, 23, *RATES, "booking-1" + suffix), ("gs-02", "sat-002", 20, 23, *RATES, "booking-2" + suffix)], "--merge")
        cluster.sleep_until(26)
        after, missed_after = list_reports(cluster), list_missed_metrics(cluster)
        print(cluster.run_command("report", "passes")[1], missed_after)
        return not set(before) <= set(after) or not missed_after, f"reports before: {before}; after two idle passes at gs-02: {after}; missed metric: {missed_after}"


run_script(check_promise)
