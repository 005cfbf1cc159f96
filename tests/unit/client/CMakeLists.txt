# In dependency order: the linker can load a member twice from a repeated archive of fat LTO objects.
add_module_test(client batchstore_simulated_cluster batchstore_client_core)
