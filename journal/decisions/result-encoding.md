# Encoding a result in parallel

## Problem

`nodes.parquet` has 4.1 million rows. PyArrow takes 0.48 s to encode them in one process, after 66 MB of voltages have
reached it. Encoding, verifying and assembling have 0.35 s together, and the stored bytes must be the verified ones.

## Options

| Option | Outcome |
|---|---|
| One process encodes | 0.48 s, and 0.56 s to decode it for the check. |
| Store raw shards and derive Parquet on each read | Not built: identical bytes would depend on the PyArrow version forever. |
| One row group per worker | Not built: the bytes would depend on placement, and a worker's loss would change them. |
| PyArrow encodes each feeder, and the footers are merged | About 0.38 ms per feeder. PyArrow cannot move a row group, so this needs a Thrift decoder and an encoder. |
| **Our encoder, one complete Parquet file per feeder, and one more footer** | 0.37 ms and 23 kB per feeder, with a 40-line Thrift encoder. Chosen. |

The file is a plain concatenation (57 MB), so workers store their parts themselves, one feeder is one byte range, and node
voltages can expire alone. Each worker decodes its part with PyArrow (0.16 ms) and verifies those values, so every result
also tests the encoder. PyArrow 27, DuckDB 2.0.1 and Polars 2.2.0 read the same rows from a concatenated file.

The other tables are small. Workers send their verified rows as packed bytes; the coordinator encodes them, decodes the file
and requires equality. Assembly takes 0.07 s for 2,400 feeders.

## Digest

A hash of the files would need a serial pass over 57 MB and would change with the PyArrow version. The digest is a hash tree
over values, with one leaf per feeder, which costs 0.06 ms on the worker. Stored blobs have their own digests.

## Cost

Encoding, decoding, verifying and hashing one 1,740-node feeder takes 2.7 ms at best and 4.6 ms at the median on a loaded
machine. At 75 feeders per worker that extrapolates to 0.27 to 0.42 s with assembly. The check is most of it; see release-check.md.
