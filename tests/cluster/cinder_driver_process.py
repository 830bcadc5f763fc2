"""Loads the Cinder driver as cinder-volume does, and calls the method in each line of input.

It is a process of its own, because Cinder needs eventlet's patches and the modules in build/cinder.
"""

import eventlet

eventlet.monkey_patch()

import json  # noqa: E402
import sys  # noqa: E402

from cinder import objects  # noqa: E402

objects.register_all()

from cinder import context  # noqa: E402
from cinder.volume import configuration, manager  # noqa: E402
from oslo_config import cfg  # noqa: E402
from oslo_utils import importutils  # noqa: E402


def decode_object(fields):
    """Turns a dictionary with the key "class" into Cinder's object of that class."""
    if "class" not in fields:
        return fields
    return getattr(objects, fields.pop("class"))(context.get_admin_context(), **fields)


def main():
    cfg.CONF([], project="cinder", default_config_files=[sys.argv[1]])
    settings = configuration.Configuration(manager.volume_backend_opts, config_group="kobalt")
    driver = importutils.import_object(settings.volume_driver, configuration=settings, host="test")
    for line in sys.stdin:
        method_name, arguments = json.loads(line, object_hook=decode_object)
        try:
            outcome = {"result": getattr(driver, method_name)(*arguments)}
        except Exception as error:
            outcome = {"error": f"{type(error).__name__}: {error}"}
        print(json.dumps(outcome), flush=True)


if __name__ == "__main__":
    main()
