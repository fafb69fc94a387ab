"""Runs Cinder's compliance tests on the driver.

They check the drivers that have been registered when they are loaded, and look for Cinder's own
only beneath the working directory. So here they check this driver alone.
"""

import inspect
import unittest

import cinder.tests.unit  # It must be the first of Cinder's modules.
from cinder.interface import volume_driver, volume_snapshot_revert

from ballast_cinder.driver import BallastDriver
from cinder.tests.compliance.test_volume_drivers import VOLUME_DRIVERS, TestVolumeDrivers


class TestBallast(unittest.TestCase):
    def test_it_is_among_those_checked(self):
        self.assertIn(BallastDriver, [driver.cls for driver in VOLUME_DRIVERS])

    def test_it_has_every_method_of_the_interfaces(self):
        # Cinder's own check looks only at class methods.
        for interface in (volume_driver.VolumeDriverCore, volume_snapshot_revert.VolumeSnapshotRevertDriver):
            for name, _ in inspect.getmembers(interface, inspect.isfunction):
                self.assertTrue(hasattr(BallastDriver, name), name)


unittest.main()
