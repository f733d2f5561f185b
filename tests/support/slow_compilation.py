"""A patch for ``patch_nodes`` that makes the solver's compilation last for as long as a switch is active."""

import time

SWITCH_NAME = "compiling"


def delay_compilation(switch_directory):
    from tdopf.cluster.worker import node

    def wait_for_switch():
        while (switch_directory / SWITCH_NAME).exists():
            time.sleep(0.05)

    node.preload = wait_for_switch
