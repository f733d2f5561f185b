from tdopf.cluster.config.directory import ClusterDirectory


def test_removed_coordinator_settings_of_version_1_are_dropped(tmp_path):
    (tmp_path / "cluster.toml").write_text(
        'cluster_id = "c"\nrevision = 1\nhosts = []\nnodes = []\n[settings.coordinator]\nstandby_mode = "checkpoint"\n'
        "checkpoint_interval = 4\ninjected_reply_delay_seconds = 0\ndemotion_seconds = 60\n"
    )
    assert ClusterDirectory(tmp_path).read_config().settings == {"coordinator": {"demotion_seconds": 60}}
