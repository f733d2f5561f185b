"""Entry point of ``python -m tdopf``."""

from tdopf.cli.main import main

if __name__ == "__main__":
    main()
