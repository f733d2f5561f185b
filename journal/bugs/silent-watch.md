# A silent watch left a grid without a leader

An independent fault test froze a host for 60 s, resumed it, and later killed the leader's host. The grid had no leader for 42 s.
etcd's side of the resumed coordinator's watch connection was in TCP retransmission backoff. The client checked only that the
member answered on other connections.

Every 2 s, each watch now compares its count of keys and its newest revision with etcd, in one small read. It skips that if another read has shown an unchanged revision, and restarts if it is
behind and receives nothing for 0.5 s. etcd's progress notifications were not used: they are rare by default,
and a request for one needs a stream in both directions.

Test: `test_watch_whose_own_connection_is_silent_is_restarted` in `tests/cluster/etcd/test_etcd_client.py`.
