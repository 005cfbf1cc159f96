add_module_test(etcd batchstore_etcd)
