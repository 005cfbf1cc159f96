add_module_test(code batchstore_code)
