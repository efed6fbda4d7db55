import os
import shutil
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../_lib"))
import backups_sites as B
import core_disks  # noqa: F401  (runs this script again in mount and network namespaces of its own)
import operators_sites as O


def main(s):
    endpoint, bucket = B.bucket(s)

    def megabytes():
        sizes = {}
        for each in bucket.objects.all():
            sizes[folder] = sizes.get(folder := each.key.split("/")[1], 0) + each.size / 1e6
        return {folder: round(size, 1) for folder, size in sizes.items()}

    s.describe("a", "b")
    with s.editing() as settings:
        (old,) = settings["sites"]["b"]["stores"]
        new = {
            "address": "127.0.0.1:21001",
            "path": str(s.top / "index"),
            "s3_url": "s3://ocean/p",
            "s3_endpoint": endpoint,
        }
        settings["sites"]["b"]["stores"] = [old | {"quota_bytes": 1_000_000}, new]  # b is moving its data to S3
    s.by_hand()
    job, _digest = s.result()
    O.say("MB in the bucket:", megabytes())
    s.tl("down", home=s.home("b"), must=True)
    with s.editing() as settings:
        settings["sites"]["b"]["stores"] = [new]
    shutil.rmtree(s.top / "index")  # its host is replaced, which the manual allows with an empty `path`
    rule = (
        "table ip t {{ chain i {{ type filter hook input priority 0; tcp dport {} reject with tcp reset; }}; }}".format(
            endpoint.split(":")[-1]
        )
    )
    if not O.CONTROL:
        subprocess.run(["/usr/sbin/nft", rule], check=True)
    s.by_hand("b")
    subprocess.run(["/usr/sbin/nft", "flush ruleset"], check=True)  # of this case's own network namespace
    s.by_hand("a")
    time.sleep(30)
    O.say("MB in the bucket, which has been back for 30 s:", megabytes())
    s.tl("remove", job, must=True)
    O.until(lambda: sum(megabytes().values()) < 1, 45)
    s.tl("sites", show=True)
    O.say("MB in the bucket after the only job is removed:", left := megabytes())
    return sum(left.values()) < 1


O.run(main)
