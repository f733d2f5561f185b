# Clients that stopped reading blocked every view

An independent test of the clients opened 128 downloads of `nodes.csv` with the read token, and read none. Every token then got
429 for all views and exports, without end. A CSV download held one of the shared slots for views across writes that had no timeout.

CSV downloads now have their own quota for each token. Every download is disconnected if its client takes over 30 s for 512 KiB,
which also frees its share of `max_download_bytes`.

Tests: `test_stalled_csv_downloads_block_no_view_and_no_other_token` and `test_client_that_stops_reading_is_disconnected` in
`tests/service/test_http_protocol.py`.
