"""Independent small cases of `push` and `pull`. Usage: small_cases.py [CASE...] [--control]. Each function's docstring names its trigger."""
import base64
import io
import lzma
import tarfile

from harness import *

# The archive of write_image(path, b"layer") after `xz --delta --arm64 --lzma2`. Python's lzma lacks the ARM64 filter.
FILTERED_IMAGE = base64.b64decode("""
/Td6WFoAAATm1rRGAwIDAQAKACEBFgAAQ+OtUOAn/wFEXQA2PT8OynGNI53L0jUwfXeqeS5FLY5DOJYmP2bgaAt1cY4wdNrSEw5bRteQeMquaMGQKh6EtVDLfE2sVW4HGEvtRS2jBAuk
hyfyozT5ltwGXk4vvisQeNPKTflN7zWiUqf6qtTtckCKDKUCVYBqmOacgmFhw0wx52qaSVjzFYz6e4UVLPfKtfr90gytrW8b2O1PXTRf2siYxiVsLa90KZHaqTHkI1Di8b1SOAxRrXND
qaZAEL2ffbK0c9SXiC7JaPsDXtaZYdWz+XsgT+gdyBIuFD7V+zirNiLW+MglsOjJ7wQC7bLzW0EtjP6CoSCTvWeHFxh9eDmOHkxcUYePdrok7wOHS4/+FgPVFKcm57B+4iVkb3c9J1yQ
HbTCj1wFWBxlNEEwb/1UqvhRLnz+lk1JWwnv5g+mfqzlx0tDZbPxdpShbAAAFiw7gDqXG98AAeQCgFAAAKJGpbWxxGf7AgAAAAAEWVo=
""")


def write_image(path, layer):
    config = json.dumps({"rootfs": {"type": "layers", "diff_ids": ["sha256:" + hash_bytes(layer)]}}).encode()
    with tarfile.open(path, "w") as archive:
        for name, content in {"layer.tar": layer, "config.json": config, "manifest.json": b'[{"Config":"config.json","Layers":["layer.tar"]}]'}.items():
            header = tarfile.TarInfo(name)
            header.size = len(content)
            archive.addfile(header, io.BytesIO(content))


def check_earlier_content(cluster):
    """An image is pushed to a PATH that has a raw archive, and to one that has other files."""
    write_image(cluster.get_path("image.tar"), os.urandom(1000))
    if not IS_CONTROL:
        cluster.run_json("push", "image.tar", "sat-001:images/first", "--raw", "--wait")
        cluster.run_json("push", "image.tar", "sat-001:images/second/", "--raw", "--wait")
    codes = [cluster.run_cli("push", "image.tar", "sat-001:images/" + name, "--wait").returncode for name in ("first", "second")]
    has_old_file = os.path.exists(os.path.join(cluster.payload_directory, "images/second/image.tar"))
    return any(codes) or has_old_file, f"exit codes {codes}; the earlier file stays: {has_old_file}"


def check_filter_chain(cluster):
    """An image archive is compressed with `xz --delta --arm64` (--control: `xz --delta --x86`). It must be installed as an image, or refused."""
    filters = [{"id": lzma.FILTER_DELTA}, {"id": lzma.FILTER_X86}, {"id": lzma.FILTER_LZMA2}]
    write_image(cluster.get_path("filtered.tar"), b"layer")
    with open(cluster.get_path("filtered.tar"), "rb") as archive:
        write_file(cluster.get_path("filtered.tar.xz"), lzma.compress(archive.read(), filters=filters) if IS_CONTROL else FILTERED_IMAGE)
    result = cluster.run_cli("push", "filtered.tar.xz", "sat-001:images/filtered", "--wait")
    if result.returncode != 0 and "--arm64" not in result.stderr:
        raise SetupError(f"push exited {result.returncode}: {result.stderr[-400:]}")
    is_file = os.path.isfile(os.path.join(cluster.payload_directory, "images/filtered"))
    return is_file, f"exit code {result.returncode}; the archive was installed as a plain file: {is_file}"


def check_delta_after_directory(cluster):
    """A file was last pushed inside a directory, and is now pushed alone with one changed byte."""
    content = os.urandom(2 << 20)
    write_file(cluster.get_path("app", "main.bin"), content + b"1")
    cluster.run_json("push", *(("app/main.bin", "sat-001:app/") if IS_CONTROL else ("app", "sat-001:app")), "--wait")
    write_file(cluster.get_path("app", "main.bin"), content + b"2")
    uplink_bytes = cluster.run_json("push", "app/main.bin", "sat-001:app/", "--wait")["uplink_bytes"]
    return uplink_bytes > len(content) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


def check_signature_eviction(cluster):
    """After pushes of 1 MiB to 34 other paths, another machine pushes a file with one changed byte."""
    content = os.urandom(2 << 20)
    write_file(cluster.get_path("firmware.bin"), content + b"1")
    cluster.run_json("push", "firmware.bin", "sat-001:", "--wait")
    for index in range(0 if IS_CONTROL else 34):
        write_file(cluster.get_path("table.bin"), bytes([index]) * (1 << 20))
        cluster.run_json("push", "table.bin", f"sat-001:table-{index}.bin", "--wait")
    write_file(cluster.get_path("firmware.bin"), content + b"2")
    uplink_bytes = cluster.run_json("push", "firmware.bin", "sat-001:", "--wait", state="other")["uplink_bytes"]
    return uplink_bytes > len(content) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


def run_cases():
    cases = {name.removeprefix("check_"): function for name, function in globals().items() if name.startswith("check_")}
    failed_names = []
    with Cluster(2, uplink_bps=40_000_000) as cluster:
        for name in [argument for argument in sys.argv[1:] if argument in cases] or cases:
            has_bug, description = cases[name](cluster)
            print(f"{name}: {description}")
            failed_names += [name] * has_bug
    return bool(failed_names), f"failed cases: {failed_names}"


run_script(run_cases)
