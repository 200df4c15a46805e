"""C29: beside 23 customers with bulk backlogs, an expedited upload gets no more of the link than each of them. --control has 3 such customers."""
from netcluster import *


def reproduce_bug(is_control):
    engineers = {f"a{index + 10}": f"customer-{index + 10}" for index in range(4 if is_control else int(os.environ.get("CUSTOMER_COUNT", "24")))}
    with Cluster(station_count=1, engineers=engineers) as cluster:
        expedited, bulk = RecordingServer(cluster, "sat-001", 9000), RecordingServer(cluster, "sat-001", 9001)
        start_pass(cluster, account="a10")
        end_pass(cluster)
        for account in list(engineers)[1:]:
            send_stream(cluster, bytes(2 << 20), account, port=9001, priority="bulk")
        send_stream(cluster, bytes(8 << 20), "a10", priority="expedited")
        count_bytes = lambda: [sum(len(entry["data"]) for entry in server.connections) for server in (expedited, bulk)]
        sleep_until(plan_passes(cluster, [(1, 3000)]) + 6)
        initial = count_bytes()
        time.sleep(25)
        expedited_bytes, bulk_bytes = (final - first for first, final in zip(initial, count_bytes()))
        share = expedited_bytes / (expedited_bytes + bulk_bytes)
        bulk_share = (1 - share) / (len(engineers) - 1)
        return share < 1.5 * bulk_share, f"the expedited upload got {share:.1%} of the link, and each of {len(engineers) - 1} bulk customers {bulk_share:.1%}"


run_reproduction(reproduce_bug)
