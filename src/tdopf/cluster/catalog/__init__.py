"""The metadata of grids, models, cases and results, kept in etcd."""
