from importlib import import_module


def invoke_command(group, *arguments, **options):
    """Run `fedanswer GROUP` in this process, so that its FedanswerError propagates."""
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    app = import_module(f"fedanswer.cli.{group}").app
    assert not app([*map(str, arguments), *flags], standalone_mode=False)
