"""After two backward corrections of cluster time, a stored listing shows a deleted file once the time has caught up with its push.

The agent is that of 73b1aa6: $PASSVPN_OLD, or built from the Git history. --control runs the current one.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with tempfile.TemporaryDirectory() as directory:
        return check_listing(PASSVPN if is_control else os.environ.get("PASSVPN_OLD") or build_release(directory))


def check_listing(agent_executable):
    with create_cluster(120, station_count=1) as cluster:
        os.mkdir(root := cluster.directory + "/payload")
        cluster.environment["HOME"] = cluster.directory
        with open(root + ".json", "w") as file:
            json.dump({"address": cluster.payload_addresses["sat-001", "alpha"], "directory": root}, file)
        cluster.commands["agent"], cluster.namespaces["agent"] = [agent_executable, "agent", "--config", root + ".json"], cluster.namespaces["sat-001"]
        cluster.start_node("agent")
        for name, offset_s in ("first", 60), ("second", 0):
            cluster.open_pass()
            with open(f"{cluster.directory}/{name}", "w") as file:
                file.write(name)
            run_json_command(cluster, "push", name, "sat-001:", "--wait")
            cluster.correct_clocks(offset_s)
        cluster.open_pass()
        cluster.run_command("a1", "file", "delete", "sat-001:second", "--wait")
        require_result(not os.path.exists(root + "/second"), "the deletion left the file")
        cluster.run_command("a1", "file", "list", "sat-001", "--wait")
        cluster.close_pass()
        time.sleep(60)
        listing = cluster.run_command("a1", "file", "list", "sat-001")[1].decode()
        return "second" in listing, " ".join(listing.split())


run_reproduction(reproduce_bug)
