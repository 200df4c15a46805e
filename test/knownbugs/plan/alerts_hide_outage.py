"""The supplied alert rules, in a real Prometheus, report a gateway that is out of the cluster (O38).

Trigger: one gateway is cut off from the other nodes, while its API still answers. The control kills that gateway.
Needs `prometheus`, and the path of deploy/alerts.yml in PASSVPN_ALERTS.
"""
import urllib.request

from linkcluster import *


def check_promise(is_control):
    rules_path = os.path.abspath(os.environ.get("PASSVPN_ALERTS", "deploy/alerts.yml"))
    with Cluster([("gs-%02d" % number, "sat-001", 0, 90000, 2000000, 50000000) for number in (1, 2, 3)]) as cluster:
        profile, port = cluster.profiles["operator"], find_free_port()
        targets = {gateway["name"]: gateway["api_url"].removeprefix("https://") for gateway in profile["gateways"]}
        with open(cluster.directory + "/ca.pem", "w") as file:
            file.write(profile["ca_certificate"])
        with open(cluster.directory + "/prometheus.yml", "w") as file:
            json.dump({"global": {"scrape_interval": "5s", "evaluation_interval": "5s"}, "rule_files": [rules_path], "scrape_configs": [{
                "job_name": "passvpn", "scheme": "https", "tls_config": {"ca_file": "ca.pem"}, "authorization": {"credentials": profile["token"]},
                "static_configs": [{"targets": list(targets.values())}]}]}, file)
        cluster.children.append(subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address=127.0.0.1:{port}"],
                                                 cwd=cluster.directory, stderr=subprocess.DEVNULL))
        time.sleep(10)
        (cluster.kill_node if is_control else cluster.partition_node)("gateway-2")
        time.sleep(85)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        alerts = [alert for alert in json.load(opener.open(f"http://127.0.0.1:{port}/api/v1/alerts"))["data"]["alerts"] if "Disk" not in alert["labels"]["alertname"]]
        cluster.send_stream(build_request(1, 1000))
        time.sleep(2)
        if cluster.sink.count_bytes(1) != 1000:
            raise SetupError("the other gateways do not deliver")
        is_named = any({"gateway-2", targets["gateway-2"]} & set(alert["labels"].values()) for alert in alerts)
        summaries = sorted(f"{alert['labels']['alertname']} ({alert['state']}): {alert['annotations']['summary']}" for alert in alerts)
        return not is_named or any("station" in alert["labels"] for alert in alerts), f"an alert names gateway-2: {is_named}; all stations are healthy; alerts: {summaries}"


run_script(check_promise)
