"""A feeder with many loops."""

import numpy as np

from tdopf.formats.grid.directory import read_grid_directory
from testbed.grids import write_grid_directory

# Each joins two neighbouring buses, {a} and {b}.
LINKS = (
    "New Line.{name} bus1={a} bus2={b} linecode=cable length=0.5",
    "New Line.{name} bus1={a} bus2={b} r1=1e-7 r0=1e-7 x1=0 x0=0 c1=0 c0=0 length=1",
    "New Line.{name} bus1={a}.2 bus2={b}.2 phases=1 r1=0.4 r0=0.4 x1=0.3 x0=0.3 length=1",
    "New Transformer.{name} buses=[{a} {b}] kvs=[12.47 12.47] kvas=[9000 9000] xhl=8\n"
    "New RegControl.{name} transformer={name} winding=2 vreg=120 band=12 ptratio=60",
)


def create_mixed_mesh(directory, seed, **settings):
    """Return a grid with a 5x5 mesh of every kind of link, whose ratings limit a free generator."""
    rng = np.random.default_rng(seed)
    commands = [
        "New Circuit.mesh basekv=69 bus1=primary MVAsc3=2000 MVAsc1=2000",
        "New Linecode.cable r1=0.2 x1=0.3 r0=0.6 x0=0.9 c1=200 c0=200 normamps=150",
        *(
            f"New Transformer.{bus} buses=[primary {bus}] conns=[delta wye] kvs=[69 12.47] kvas=[9000 9000] xhl=6"
            for bus in ("b0_0", "b3_4")
        ),
        "New Generator.plant bus1=b4_1 kv=12.47 kw=20000 maxkvar=3000 minkvar=-3000",
        "New PVSystem.roof bus1=b2_2.1 phases=1 kv=7.2 kva=330 pmpp=300",
    ]
    for row, column in np.ndindex(5, 5):
        bus = f"b{row}_{column}"
        commands.append(f"New Load.{bus} bus1={bus}.{rng.integers(1, 4)} phases=1 kv=7.2 kw={rng.integers(50, 200)}")
        if row < 4:
            commands.append(LINKS[0].format(name=f"down{bus}", a=bus, b=f"b{row + 1}_{column}"))
        if column < 4:
            link = rng.choice(LINKS, p=[0.5, 0.2, 0.15, 0.15]) if row else LINKS[0]
            commands.append(link.format(name=f"across{bus}", a=bus, b=f"b{row}_{column + 1}"))
    (directory / "mesh.dss").write_text("\n".join([*commands, "Set VoltageBases=[69 12.47]", "CalcVoltageBases"]))
    rows = [{"feeder": "mesh", "bus": 2, "model": "mesh.dss"}]
    write_grid_directory(directory, feeder_rows=rows, secondary_cost_scale=0, **settings)
    return read_grid_directory(directory, process_count=1)
