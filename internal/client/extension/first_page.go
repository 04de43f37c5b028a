package extension

// StartFirstPage is Table.StartGetFirst that, unless emptyPageErr is nil, fails with it instead of reading a second page.
var StartFirstPage = functions.StartFirstPage
