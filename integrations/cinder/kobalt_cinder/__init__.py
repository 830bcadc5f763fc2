"""The OpenStack Cinder driver of Kobalt. See docs/openstack.md."""
