"""A logger that opens, appends and closes every 15 s has its outbox file sent and deleted between its writes.

The ground must end up with one file that has all three lines. --control keeps the file open.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        add_inbox_route(cluster)
        os.makedirs(cluster.directory + "/payload/outbox")
        json.dump({"address": cluster.payload_addresses["sat-001", "alpha"], "directory": cluster.directory + "/payload"}, open(cluster.directory + "/agent.json", "w"))
        cluster.clients.append(cluster.namespaces["sat-001"].start_process([PASSVPN, "agent", "--config", cluster.directory + "/agent.json"], stderr=subprocess.DEVNULL))
        start_pass(cluster)
        path, lines = cluster.directory + "/payload/outbox/run.csv", [b"time,value\n", b"1,10\n", b"2,20\n"]
        with open(path if is_control else os.devnull, "ab"):
            for line in lines:
                with open(path, "ab") as file:
                    file.write(line)
                time.sleep(15)
        time.sleep(15)
        code, _, errors = cluster.run_command("a1", "receive", "received", "--remove")
        require_result(code == 0, "receive: " + errors)
        files = {os.path.basename(name): open(name, "rb").read() for name in glob.glob(cluster.directory + "/received/*/*")}
        return b"".join(lines) not in files.values(), f"received {files}"


os.environ["PASSVPN_STATE_DIR"] = "state"
run_reproduction(reproduce_bug)
