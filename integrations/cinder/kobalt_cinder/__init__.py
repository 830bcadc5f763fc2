"""The OpenStack Cinder driver of Kobalt. See docs/integrate/openstack.md."""
