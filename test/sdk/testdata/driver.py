"""Carries out the tests' commands with the Python SDK. See ../doc.go."""

import functools
import json
import os
import sys
import threading
import traceback
from datetime import timedelta
from typing import Any

from tidemark import Agent, Cluster, Quota, RetentionRule, Snapshot, TidemarkError, Volume

Json = dict[str, Any]
volumes: dict[str, Volume] = {}
writing = threading.Lock()


@functools.cache
def cluster() -> Cluster:
    return Cluster(timeout=float(os.environ["TIMEOUT_SECONDS"]))


@functools.cache
def agent() -> Agent:
    return Agent()


def opened(volume: Volume) -> Json:
    volumes[volume.name] = volume
    return {"text": str(volume.path)}


def described(snapshot: Snapshot) -> Json:
    return {"text": snapshot.id, "labels": snapshot.labels, "numbers": {"expires": snapshot.expires_unix_ms}}


def carry_out(c: Json) -> Json:
    match c["op"]:
        case "create_volume":
            return opened(agent().create_volume(c["name"], {"disk": c["number"]}, grant=c["grant"]))
        case "open_volume":
            return opened(agent().open_volume(c["name"], c["snapshot"], grant=c["grant"]))
        case "fork":
            return opened(volumes[c["volume"]].fork(c["name"], c["snapshot"]))
        case "checkpoint":
            ttl = timedelta(milliseconds=c["number"]) if c["number"] else None
            return described(volumes[c["volume"]].checkpoint(labels=c["labels"], ttl=ttl))
        case "extend":
            volumes[c["volume"]].extend(c["grant"])
        case "close":
            volumes[c["volume"]].close()
        case "list_volumes":
            return {"items": [volume.name for volume in agent().list_volumes()]}
        case "get_snapshot":
            return described(cluster().get_snapshot(c["snapshot"]))
        case "list_snapshots":
            return {"items": [snapshot.id for snapshot in cluster().list_snapshots(c["namespace"], labels=c["labels"])]}
        case "delete_snapshot":
            cluster().delete_snapshot(c["snapshot"])
        case "trash_snapshot":
            cluster().delete_snapshot(c["snapshot"], trash_for=timedelta(milliseconds=c["number"]), undeletions=c["undeletions"])
        case "purge_snapshot":
            cluster().delete_snapshot(c["snapshot"], purge=True, undeletions=c["undeletions"])
        case "undelete_snapshot":
            return described(cluster().undelete_snapshot(c["snapshot"]))
        case "list_trash":
            return {"items": [snapshot.id for snapshot in cluster().list_snapshots(c["namespace"], trashed=True)]}
        case "set_trash":
            cluster().set_trash(c["namespace"], timedelta(milliseconds=c["number"]) if c["number"] else None)
        case "set_expiry":
            return described(cluster().set_expiry(c["snapshot"], timedelta(milliseconds=c["number"]) if c["number"] else None))
        case "set_name":
            return {"text": cluster().set_name(c["name"], c["snapshot"], expected=c["expected"], token=c["token"] or None)}
        case "remove_name":
            return {"text": cluster().remove_name(c["name"])}
        case "list_names":
            return {"items": [name.name for name in cluster().list_names(c["name"])]}
        case "list_namespaces":
            return {"items": [namespace.name for namespace in cluster().list_namespaces()]}
        case "usage":
            namespace = cluster().get_namespace(c["namespace"])
            assert namespace.usage
            limit = namespace.quota and namespace.quota.names
            return {"numbers": {"snapshots": namespace.usage.snapshots, "bytes": namespace.usage.stored_bytes, "limit": limit}}
        case "limit_names":
            cluster().set_quota(c["namespace"], Quota(names=c["number"]))
        case "plan_retention":
            plan = cluster().plan_retention(c["namespace"], RetentionRule(labels=c["labels"] or {}, keep_last=c["number"]))
            return {"items": [snapshot.id for snapshot in plan.snapshots]}
        case "prune" | "prune_dry_run":
            rule = RetentionRule(labels=c["labels"] or {}, keep_last=c["number"])
            return {"items": [one.snapshot.id for one in cluster().prune(c["namespace"], rule, dry_run=c["op"] != "prune") if one.snapshot]}
        case "set_retention":
            cluster().set_retention(c["namespace"], RetentionRule(labels=c["labels"] or {}, keep_last=c["number"]))
        case "sign_grant":
            grant = cluster().sign_grant(
                c["name"],
                snapshot=c["snapshot"] or None,
                namespace=c["namespace"] or None,
                labels=c["labels"],
                host_labels=c["host_labels"] or (),
                valid_for=timedelta(hours=1),
                token=c["token"] or None,
            )
            return {"text": grant}
        case "create_api_key":
            created = cluster().create_api_key(c["name"], write=[c["namespace"]], signs_grants=True)
            assert created.key
            return {"text": created.secret, "items": [created.key.id]}
        case "revoke":
            cluster().revoke(c["name"])
        case unknown:
            raise ValueError(unknown)
    return {}


def answer(command: Json) -> None:
    try:
        result = carry_out(command)
    except TidemarkError as error:
        result = {"reason": error.reason, "message": str(error), "token": error.token}
    except Exception:
        result = {"reason": "exception", "message": traceback.format_exc()}
    with writing:
        print(json.dumps({"id": command["id"], **result}), flush=True)


for line in sys.stdin:
    threading.Thread(target=answer, args=(json.loads(line),), daemon=True).start()
