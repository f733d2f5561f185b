"""Grid directories, their bundles and their stored form."""
