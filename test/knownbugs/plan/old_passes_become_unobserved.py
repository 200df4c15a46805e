"""`unobserved` means that the shard had no leader for the whole contact (O36).

Trigger: one plan version lasts for more than 64 passes of a spacecraft, which is 5 days at 13 passes a day.
"""
from linkcluster import *


def check_promise(is_control):
    contact_count = 60 if is_control else 76
    contacts = [("gs-%02d" % (index % 4 + 1), "sat-001", 2 + index * 0.75, 4.5 + index * 0.75, 2000000, 50000000) for index in range(contact_count)]
    with Cluster(contacts) as cluster:
        def get_states():
            reports = json.loads(cluster.run_command("report", "passes", "--limit", "200", "--json")[1])["reports"]
            return {report["contact_id"]: (report["state"], report["uplink_bytes"]) for report in reports}

        cluster.send_stream(build_request(1, 300000))
        cluster.sleep_until(20)
        before = get_states()
        cluster.sleep_until(contacts[-1][3] + 2)
        changes = [(before.get(contact_id), state) for contact_id, state in get_states().items() if state[0] == "unobserved"]
        return bool(changes), f"{len(changes)} of {contact_count} passes are `unobserved` with no fault; (earlier, later) state and uplink bytes: {changes[:3]}"


run_script(check_promise)
