select kwh from readings limit 0
