package pb

// FindFamily returns the family of that name, or nil.
func (x *Schema) FindFamily(name []byte) *Family {
	for _, family := range x.Families {
		if family.Name == string(name) {
			return family
		}
	}
	return nil
}
