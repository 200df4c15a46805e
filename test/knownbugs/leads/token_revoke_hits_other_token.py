"""S5, S6: `token revoke ID` exits 0 and leaves the token valid, if an earlier enrolment gave a token_hash with the same prefix.

One engineer enrols two invited devices. --control gives the first an unrelated hash.
"""
import base64
import hashlib

from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        secret = cluster.profiles["a1"]["token"][:-8] + "AAAAAAAA"
        token_hash = hashlib.sha256(secret.encode()).hexdigest()
        for name, enrolled_hash in ("desktop", os.urandom(32).hex() if is_control else token_hash[:32] + "0" * 32), ("tablet", token_hash):
            require_command(cluster, "operator", "fleet", "device", "invite", name, "a1", name + ".json")
            body = {"invitation": json.load(open(f"{cluster.directory}/{name}.json"))["token"], "public_key": base64.b64encode(os.urandom(32)).decode(), "token_hash": enrolled_hash}
            status, content = cluster.call_api("a1", "POST", "enrollments", body)
            if status == 409 and name == "tablet":
                return False, f"the second enrolment is refused: {content}"
            require_value(status == 200, f"the enrolment returned {status}: {content}")
        cluster.profiles["tablet"] = {"token": secret}
        send_stream(cluster, b"before", "tablet")
        token_id = next(token["id"] for token in require_api(cluster, "operator", "GET", "fleet")["tokens"] if token["name"] == "tablet")
        code = cluster.run_command("operator", "fleet", "token", "revoke", token_id)[0]
        time.sleep(3)
        status = cluster.call_api("tablet", "POST", "streams", {"target": "sat-001", "port": 7000})[0]
        return code == 0 and status == 200, f"token revoke {token_id} exited {code}; 3 s later an open with that token returned {status}"


run_reproduction(reproduce_bug)
