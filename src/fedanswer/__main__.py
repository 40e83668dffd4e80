"""Entry point of `python -m fedanswer`."""

from fedanswer.cli.main import main

if __name__ == "__main__":
    main()
