# DiskStore on the simulated disk: directed tests, and a randomized crash test against a model.
kobalt_add_library(disk_store DEPENDS kobalt_security kobalt_storage kobalt_sim GTest::gtest)
