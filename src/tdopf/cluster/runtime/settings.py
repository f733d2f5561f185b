"""Validation of the ``[settings]`` tables before they reach a node, which would otherwise fail when it reads one."""

import pkgutil

from tdopf.cluster.config.schema import ClusterConfig
from tdopf.model.errors import InputError

# Like the roles' entry points, these are imported by name, and only if the configuration has their section.
SETTINGS_TYPES = {
    "coordinator": "tdopf.cluster.coordinator.settings:CoordinatorSettings",
    "etcd": "tdopf.cluster.etcd.process:EtcdSettings",
    "gateway": "tdopf.service.limits:GatewaySettings",
    "storage": "tdopf.cluster.storage.settings:StorageSettings",
    "studies": "tdopf.cluster.supervisor.study_coordinators:StudySettings",
    "worker": "tdopf.cluster.worker.node:WorkerSettings",
}


def validate_settings(config: ClusterConfig) -> None:
    problems = []
    for section in config.settings:
        if section not in SETTINGS_TYPES:
            problems.append(f"cluster.toml: [settings.{section}] is not one of {', '.join(SETTINGS_TYPES)}")
            continue
        try:
            config.get_settings(section, pkgutil.resolve_name(SETTINGS_TYPES[section]))
        except InputError as error:
            problems.extend(error.problems)
    if problems:
        raise InputError(*problems)
