"""A grid whose only feeder, ``f``, has open and closed switches."""

from tdopf.formats.grid.directory import read_grid_directory
from testbed.grids import write_grid_directory

# Two branches with a tie between their ends. Behind line.spare, a section with every kind of element is de-energised.
MODEL = """\
New Circuit.f basekv=12.47 bus1=src MVAsc3=2000 MVAsc1=2000
New Linecode.c r1=0.3 x1=0.6 r0=0.6 x0=1.8 c1=9 c0=4 normamps=600
New Line.west bus1=src bus2=a linecode=c
New Line.east bus1=src bus2=b linecode=c length=2
New Line.sectionalizer bus1=a bus2=c switch=yes
New Line.tie bus1=b bus2=c switch=yes
New Line.cable bus1=a bus2=b linecode=c length=3
New Load.a bus1=a.1 phases=1 kv=7.2 kw=300 kvar=100
New Load.c bus1=c kv=12.47 kw=2000 kvar=500 model=4
New Transformer.reg buses=[c d] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
New RegControl.reg transformer=reg winding=2 vreg=120 band=20 ptratio=60
New Monitor.reg element=transformer.reg terminal=2
New Storage.d bus1=d kv=12.47 kwrated=100 kwhrated=400 kwhstored=200
New Capacitor.steps bus1=d kv=12.47 kvar=600 numsteps=2 states=[1 0]
New CapControl.steps capacitor=steps element=transformer.reg type=voltage ptratio=60 on=90 off=150
New Capacitor.fixed bus1=a bus2=a.4.4.4 kv=12.47 kvar=300
New Capacitor.off bus1=b kv=12.47 kvar=450 states=[0]
New Line.spare bus1=b bus2=e linecode=c enabled=no
New Transformer.e buses=[e lv] kvs=[12.47 0.48] kvas=[900 900] conns=[delta wye] xhl=2
New Load.lv bus1=lv kv=0.48 kw=400 kvar=100
New Generator.lv bus1=lv kv=0.48 kw=150 kva=200
New Capacitor.lv bus1=lv kv=0.48 kvar=50
New CapControl.lv capacitor=lv element=transformer.e type=voltage ptratio=60 on=90 off=150
New Line.p1 bus1=a.1 bus2=p.1 phases=1 switch=yes
New Line.p2 bus1=a.2 bus2=p.2 phases=1 switch=yes
New Load.p bus1=p.1.2 phases=1 kv=12.47 kw=50 kvar=10
New Line.fused bus1=b bus2=q linecode=c
Open Line.fused 1 2
Open Line.tie 1
Open Line.cable 2
"""


def read_switching_grid(directory, commands=""):
    directory.mkdir(exist_ok=True)
    (directory / "f.dss").write_text(f"{MODEL}{commands}\nSet VoltageBases=[12.47 0.48]\nCalcVoltageBases\n")
    rows, costs = (
        [{"feeder": "f", "bus": 2, "model": "f.dss"}],
        [{"feeder": "f", "element": "generator.lv", "cost_per_mwh": 1}],
    )
    write_grid_directory(directory, feeder_rows=rows, der_cost_rows=costs, optimize_discrete_controls=True)
    return read_grid_directory(directory, process_count=1)
