"""The OpenStack Cinder driver for Ballast. docs/operating/openstack.md says how to use it."""
