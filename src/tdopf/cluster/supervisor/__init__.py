"""Starting, restarting and stopping the node processes of one host."""
